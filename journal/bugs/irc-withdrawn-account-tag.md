# Messages counted twice while a server told no accounts

The documents admitted it. A listener whose server had withdrawn `account-tag` sent a speaker's address, and the other listeners
sent the account.

**Cause.** The account was read only from each message's tag.

**Fix.** While the tag is withdrawn, a connection keeps the account that it last spoke under. A rename that no listener saw no
longer matters for anybody who is alone at an address.

**Test.** `test_a_speaker_keeps_their_account_while_the_server_tells_none` in tests/feeds/test_speakers.py. Two expected failures
there show what is left.

**Cost and limits.** A connection that had not spoken before the withdrawal still counts twice. An alias from every mask to its
account would mend that, but would store every account's host. Without `message-tags` there is no id to agree on. A clone that is
renamed unseen shows nothing by which to know it.

**Tried and undone.** The listener asked with `WHOIS`, and gave the mask to the account by an alias. The tester of the fixes to feeds, a model,
showed that this put other people's messages under a named account, which is worse than a double count. A clone's mask is its person's key, so
nothing freed it for the next holder. That could be mended, but the answer also says only who is logged in now. Somebody who speaks and then logs in
gives the listener the same lines as somebody who was logged in all along. `test_nobody_elses_messages_go_to_an_account_while_the_server_tells_none` guards against both.
