# A capped verdict took newcomers by the alphabet

**Found by** a model that tested casework. Of 6,000 accounts, a verdict with a cap of 100 took none of the 200 who had posted first.

**Cause.** Candidates are read 5,000 at a time in the order of their names, and the reading stopped once it had enough.

**Fix.** All are read before any is chosen.

**Cost.** In a raid of over 5,000, a small cap no longer shortens the reading, which takes as long as it does without one.

**Test.** `test_at_its_cap_it_takes_those_who_posted_first_though_they_are_read_last` in `tests/casework/verdicts/test_newcomers.py`.
