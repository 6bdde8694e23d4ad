# With two of a crew down, a backup saved nothing

**Found by** the tester of the operator's tools, a model.

**Cause.** One window that could not be sealed failed the call for its whole lane.

**Fix.** Such a window gets a seal whose object is lost. The backup counts it as lacking, and the restored cluster lists
it as missing.

**Test.** `test_with_most_of_a_crew_down_it_saves_the_rest_and_the_restore_shows_what_is_missing` in
`tests/cluster/test_backup_faults.py`.
