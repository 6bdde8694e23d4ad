# A restored cluster waited for objects that its backup had lacked

**Found by** the tester of the operator's tools, a model. Status said for days that copies were waiting for repair, and every later
backup exited with 1.

**Cause.** A restore marks such objects as lost for good, but repair, status and backups still wanted them.

**Fix.** None of the three counts them. Results still list their windows as missing, and an update still does not replace a backup that has them.

**Test.** `test_with_most_of_a_crew_down_it_saves_the_rest_and_the_restore_shows_what_is_missing` in `tests/cluster/test_backup_faults.py`.
