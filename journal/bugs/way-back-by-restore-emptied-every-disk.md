# After a restore with 0.3.0, the next upgrade took every disk for emptied

**Found by** the tester of the operator's tools, a model. All the messages in open windows were lost.

**Cause.** This release counts each node's lives in the ledger and on its disk, also before the upgrade is finished. Release 0.3.0 restored
the ledger's counts and made new disks, which were then behind.

**Fix.** A backup has no such counts. Both the node and the command leave them out, since either may be of 0.3.0.

If both are of 0.3.0, the backup still has them. So a node also no longer takes a disk that 0.3.0 has filled for an emptied one.

**Test.** `test_a_backup_has_no_count_of_the_old_disks_lives_and_outlasts_any_number_of_revocations` in `tests/cluster/test_withdrawals.py`.
