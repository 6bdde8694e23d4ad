# A verdict covered 48 people after 12 were shown

**Found by** a model that tested casework. `shoal group` showed a period's group, and `shoal verdict` ruled on an older
long result.

**Cause.** The two commands chose the appearance in different ways, and a record preferred the campaign for two hours
after later periods.

**Fix.** `GroupRecord.beside` chooses, and never prefers a long result to a period that is as new. `Keeping.meant_by`
gives that choice to both commands and the queue.

**Test.** `test_pooled_crews_keep_their_ids_verdicts_and_claims` in `tests/casework/test_pools.py`.
