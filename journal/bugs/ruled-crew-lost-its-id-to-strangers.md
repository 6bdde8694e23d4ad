# A ruled crew lost its id to strangers

**Found by** a model that tested casework. The crew came back as new, and the export gave none of it the verdict.

**Cause.** Pooling put the strangers' appearances into the crew's record, and matching went by the nearest one.

**Fix.** A long result joins no ids. A pool has an id of its own; see [pools](../pools.md).

**Test.** `test_pooled_crews_keep_their_ids_verdicts_and_claims` in `tests/casework/test_pools.py`.
