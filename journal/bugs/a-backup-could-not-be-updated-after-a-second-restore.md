# A backup could not be updated after a second restore

**Found by** a model that tested the operator's tools. `shoal backup --update` said that the cluster came from a lesser backup.

**Cause.** It compared the two lists of restores whole, although each restore takes the feeds out of the earlier ones.

**Fix.** It compares their times.

**Test.** `test_a_cluster_that_was_restored_twice_may_update_the_backup_that_it_came_from` in
`tests/cluster/test_restored_entries.py`.
