# A revoked host kept its etcd connections while a member was down

**Found by** us, and admitted in the manual. The members restart to drop a revoked certificate's open connections, and
never did while another member was down.

**Cause.** The restart was put off for as long as it would pause the ledger.

**Fix.** It is put off for one round of turns, and then goes ahead on the same disk.

**Test.** `tests/ledger/test_revocations.py`.

**Cost.** With a member down, each revocation pauses the ledger for a few seconds for each other member.

The other half of this limit has no fix. A client with an old `cluster.json` that can reach only the revoked host has
nothing to tell it from a sound one: the certificate, the list of nodes and the answers are all as before.
