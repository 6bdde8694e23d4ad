# A restored cluster ran out of memory at a restart

**Found by** a model that tested the operator's tools. A node of a cluster that was restored from a backup of 0.4.0 grew past 1.5
GiB in six seconds.

**Cause.** While it could not read the newest version, it asked after every number since the oldest. A restore skips hundreds of
millions.

**Fix.** It asks only after the versions that there are.

**Test.** `test_nobody_asks_after_the_numbers_that_a_restore_has_skipped` in `tests/cluster/test_whole_backups.py`.
