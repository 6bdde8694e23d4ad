# A restore hid that a lost window may have had renames

**Found by** a model that tested the operator's tools. A later result counted 56 people for 40, and listed no gap.

**Cause.** The seal that stood for the window said that it had no aliases and no late records.

**Fix.** Such a seal reads as having lost its aliases, also if an earlier release stored it. Every reading of an earlier range
counts it as missing, as it would an unsealed window.

**Test.** `test_a_window_that_a_backup_lacks_may_have_had_renames_and_late_records` in `tests/cluster/test_whole_backups.py`.
