# A repeated call undid a colleague's change

**Found by** a model that tested the HTTP interface of release 0.6.0. A call that was repeated with its `Idempotency-Key` took effect again in six trials of six. It hid a released account, revived a watch, ended a claim, and withdrew a colleague's verdict.

**Cause.** There were three.

- Each kind of thing kept only its 64 newest keys.
- A call that found nothing to change noted no key.
- The release of a claim ignored its key, and tokens and single sign-on had none. A repeated `shoal token revoke` could revoke a relay's new token.

**Fix.** A key that leaves the list of the newest 64 moves to one of 64 shards, in the same write, and stays there for at least a day. The list keeps its format, so nodes of release 0.6.0 still share it during an upgrade.
Every call is noted, also an idle one. The log of decisions holds only changes, so an idle decision is noted beside it, and a later write to the log is given that note's revision.

It costs one more read of the ledger for a decision, and a write for an idle call. A shard holds at most 4,096 keys, so about 260,000 calls a day on one kind of thing are remembered.

Settings and nodes still have no key. A bulk verdict needs none, since it says which revisions it saw.

**Test.** `tests/casework/test_repeated_calls.py`.
