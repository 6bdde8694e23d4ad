# A restored cluster could not update a backup that lacked an object

**Found by** a model that tested the operator's tools. `shoal backup --update` refused for good, although the cluster had all that the folder had.

**Cause.** A restore gives a lacked object the digest of zeros, so the comparison took it for one that was newly lacked.

**Fix.** What the earlier backup lacked is no loss under either name.

**Test.** The last step of `test_a_restore_names_what_it_lacks_and_counts_late_records_beside_a_lost_window` in `tests/cluster/test_last_copies.py`.
