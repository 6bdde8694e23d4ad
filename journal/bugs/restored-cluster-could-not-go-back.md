# A restored cluster said that it could go back to 0.2.0, which refused it

**Found by** the tester of the operator's tools, a model.

**Cause.** The restore added a field to each node's configuration, and 0.2.0 refuses fields that it does not know.

**Fix.** At first the path went into a file beside the configuration, but such a cluster
[used version numbers twice](restore-used-version-numbers-twice.md). Now this release finishes its upgrade, and says so.

**Test.** `test_a_backup_from_before_the_upgrade_is_finished_restores_a_cluster_that_can_go_back` in
`tests/cluster/test_upgrade.py`.
