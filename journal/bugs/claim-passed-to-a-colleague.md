# Pooling gave a claim to a colleague

**Found by** a model that tested casework. Two analysts had claimed two crowds.

**Cause.** Claims go by the current id, and both had the same one.

**Fix.** A long result joins no ids. A pool has an id of its own; see [pools](../pools.md). If stop-gap ids are joined,
the first claim holds.

**Test.** `test_pooled_crews_keep_their_ids_verdicts_and_claims` in `tests/casework/test_pools.py`.
