# Writers of a backup's records spoilt each other's draft

**Found by** a model that studied the test suite. Sixty revocations gave 5 to 29 false warnings that nothing was recorded.

**Cause.** Two writers of the same record share one draft name. Hosts had since been made to take turns, but by a lock
in the operator's folder. A restore, or a second cluster's folder, still wrote to the same backup without it.

**Fix.** Every writer also locks the backup that it writes to. Giving each writer a draft of its own would stop the
clash too. But a killed writer would leave its draft for good, and the file of keys is read and then written back.

**Test.** `test_commands_that_record_the_same_at_once_all_succeed` in `tests/cluster/test_withdrawals.py`.
