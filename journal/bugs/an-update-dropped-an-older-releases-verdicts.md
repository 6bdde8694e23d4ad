# An update dropped the verdicts of a backup that 0.5.0 had taken

**Found by** a model that tested the operator's tools. A cluster that was restored from the earlier of two such backups updated the later one,
exited with 0, and so destroyed the only copy of a verdict and an allowlisted name.

**Cause.** Decisions are compared only if the restored backup was taken before the one in the folder. Those of 0.5.0 have no time, so all were equally new.

**Fix.** A missing time proves nothing. A restore also notes the digest of its backup's decisions, so the folder that it came from can still be updated.

**Test.** `test_an_update_keeps_the_decisions_of_backups_that_do_not_say_when_they_were_taken` in `tests/cluster/test_whole_backups.py`.
