# A backup with many feeds never started

**Found by** a model that tested the stated limits. With 4,096 feeds and the longest names, the restore exited with 0
and its first node stopped at every start.

**Cause.** The restore put every feed in one entry of 1.6 MB, which no ledger takes.

**Fix.** Feeds past the first 512 get entries of their own. A restore also checks the size of every entry, and fails at
once if one is too large.

**Test.** `tests/cluster/test_restored_entries.py`, and `test_no_seed_is_written_that_no_ledger_would_take` in
`tests/node/test_seed.py`.
