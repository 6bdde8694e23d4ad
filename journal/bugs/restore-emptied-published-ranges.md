# After a restore without messages, one late line emptied published ranges

**Found by** the tester of the operator's tools, a model.

**Cause.** Only the floor kept old ranges from being made again, and a longer horizon that was still to come held it
low. With overlapping ranges, lines of published periods were taken too.

**Fix.** The calendar already says before which slot the messages were lost. No range that ends by then is made again,
and no line from before that period is taken. This also mends a cluster that 0.3.0 restored.

**Test.** `test_without_messages_no_record_of_a_published_period_is_taken` in `tests/cluster/test_backup_faults.py`.
