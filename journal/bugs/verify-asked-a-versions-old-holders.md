# `verify` failed after a restore onto more nodes

**Found by** the tester of the operator's tools, a model, who restored four nodes onto 24.

**Cause.** It asked for each window from the holders that the version had listed when it was made. None of them had it any more.

**Fix.** The holders come from the seals as they are now. The digests still come from the version.

**Test.** `test_verify_asks_those_who_hold_a_window_now` in `tests/cluster/test_backup_faults.py`.
