# A verdict on a pooled part released another crew

**Found by** a model that tested casework. The ban tool was told to let 15 people go.

**Cause.** Both ids led to one list of rulings.

**Fix.** A long result joins no ids. A pool has an id of its own; see [pools](../pools.md).

**Test.** `test_pooled_crews_keep_their_ids_verdicts_and_claims` in `tests/casework/test_pools.py`.
