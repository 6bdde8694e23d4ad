# Rules gave up after a minute

**Found by** a model that tested limits. Of 2,000 harmless crowds that rules vouched for, 288 to 950 were announced, and every alert waited over a minute.

**Cause.** Each crowd's messages were read by themselves, and what had been judged after 60 s was stored as final.

**Fix.** The messages of up to 2,000 people are read at once, and a crowd is read alone only if that fails. The minute is now used up only by groups that cannot be read.
The same 2,000 crowds are all hidden, and the first alert comes after 14 s, where it took 66.

**Cost.** A version's alerts wait for all of its crowds, even beyond a minute.

**Test.** `test_crowds_are_hidden_however_long_they_take_together_and_each_by_its_own_posts` in `tests/casework/test_escapes.py`.
