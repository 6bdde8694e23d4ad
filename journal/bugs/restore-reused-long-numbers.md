# A restore used long results' numbers twice

**Found by** a model that tested the operator's tools. A cluster that was restored from the backup before an upgrade published
100000000001 again.

**Cause.** Those numbers were skipped only if the backup's level had long results.

**Fix.** They are always skipped.

**Test.** The end of the first test in `tests/cluster/test_whole_backups.py`.
