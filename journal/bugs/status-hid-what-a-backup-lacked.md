# Status hid what a restored backup lacked

**Found by** the model that mended backups. A cluster that was restored without a kept case, a member list or a long result said that nothing was missing.

**Cause.** Repair does not wait for such objects, and status counted only what repair waits for.

**Fix.** The summary names them, from the ledger's own entries, so a cluster that an earlier release restored names them too. The times of lacked windows are
noted by the restore, since finding them later would open every manifest. They do not fail `--check`, or it could never again say that a disk may be replaced.

The restore still exits with 0. The backup has exited with 1 already, and a script that stopped at the restore would not start the only cluster that can be had.

**Test.** `test_a_restore_names_what_it_lacks_and_counts_late_records_beside_a_lost_window` in `tests/cluster/test_last_copies.py`.
