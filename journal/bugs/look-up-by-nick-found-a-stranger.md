# A look-up by nick put a person in a stranger's group

**Found by** the tester of clients, a model. Alice showed a nick under a guest name and freed it. A look-up of her nick
listed the group and the kept case of the bot that had the name next.

**Cause.** The search gave the names that had shown the nick, and every holder of those names was taken.

**Fix.** For a name that has aliases, the messages with the nick are read, and each is given to whoever held the name at
its time. A bare name also no longer matches today's holder in ranges from before it was theirs.

**Test.** `test_a_look_up_knows_when_a_name_was_whose` in `tests/casework/test_lasting_verdicts.py`.
