# An update destroyed the only copy of what a restore had lost

**Found by** a model that tested the operator's tools. A cluster that was restored from an earlier backup updated a later one,
which went from 5,000 messages to 2,000.

**Cause.** The two were compared only by their results' numbers, and there had been no result between them.

**Fix.** The new backup must have every object of the old one's windows that has not expired or been erased. Verdicts and rules
may rightly differ, so the ledger now lists its restores. If the cluster never had the old backup's state, those must be there
too.

**Test.** `test_an_update_keeps_what_a_restore_has_lost_within_one_period_and_outlasts_a_damaged_description` in
`tests/cluster/test_whole_backups.py`.
