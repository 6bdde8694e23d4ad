# A restore said that 0.4.0 could start a backup of 0.5.0

**Found by** a model that tested the operator's tools. Release 0.4.0 then refused the folder.

**Cause.** The sentence was printed for any level below the newest, and later erasures raised any backup to the newest.

**Fix.** It names the release of the restored level, and later erasures raise that only to 5.

**Test.** `test_a_restore_names_the_release_that_can_start_it_too` in `tests/cluster/test_whole_backups.py`.
