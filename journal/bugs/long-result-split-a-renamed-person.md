# A long result split a renamed person whose line only a slow clock saw

**Found by** a model that tested counting. A query had 30 users, and the long result of the same range had 50.

**Cause.** An hour kept a message's time, and the range resolved the name at that time. Counting resolves it with the clock's error taken off.

**Fix.** The hour keeps the times at which counting resolved its names, as in [the bug of the next holder](long-result-blamed-the-next-holder.md).

**Test.** The test of a slow clock in `tests/long/test_long_people.py`.
