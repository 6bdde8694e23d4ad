# A backup of a cluster that was too new for it ended in a traceback

**Found** in earlier work on this release, by a model.

**Cause.** The command decodes the cluster's calendar, and did not catch the error for a later format level.

**Fix.** It prints that error, which says which release to install.

**Test.** `test_a_cluster_that_is_too_new_for_the_command_is_said_to_be` in `tests/cluster/test_backup_faults.py`.
