# Messages counted twice while a server told no accounts

The documents admitted it. A listener whose server had withdrawn `account-tag` sent a speaker's address, and the other listeners
sent the account.

**Cause.** The account was read only from each message's tag.

**Fix.** While the tag is withdrawn, a connection keeps the account that it last spoke under. A rename that no listener saw no
longer matters for anybody who is alone at an address.

For a connection that had not yet spoken, the listener asks with `WHOIS`, once every 2 s at most. The message goes out at once under its
mask, and the answer becomes an alias from that mask to the account.

**Test.** `test_a_speaker_keeps_their_account_while_the_server_tells_none` in tests/feeds/test_speakers.py, and the two after it. Two expected
failures there show what is left.

**Cost and limits.** Such an alias stores the account's host. Sending one for every account would need no question, but would store every host.
Somebody who quits before the question, or logs out while the tag is withdrawn, still counts twice. Without `message-tags` there is no id to agree on.
A clone that is renamed unseen cannot be told from a new connection.
