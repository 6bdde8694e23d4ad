# Regulars' accounts that padded a raid were dropped

**Found by** a model that tested the rule for quoters.

**How it showed.** Eight accounts that chat in a room posted a raid's text with four random words each, after it began. None was a member.

**Cause.** They have every sign of a quoter, and the rule for random padding asked regulars to outnumber the core. A version that kept them looked like a crowd to the judge.

**Fix.** Random padding now decides by itself, and such accounts join the group after it is judged. [The figures](../quoters.md#more-signs) say how many it takes. Padding that is a line of chat still hides them.

**Test.** `test_regulars_accounts_that_pad_the_text_after_the_raid_are_members` in `tests/detector/test_own_evidence.py`.
