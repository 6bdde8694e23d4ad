# Pooled groups showed another group's verdict

**Found by** a model that read the tests, and one that tested casework. A scam crew showed as benign, and left the open
queue.

**Cause.** The parts of a long result's group gave up their ids to it, and it preferred an id with a verdict.

**Fix.** A long result joins no ids. A pool has an id of its own; see [pools](../pools.md). Ids that were joined are
parted again.

**Test.** `test_pooled_crews_keep_their_ids_verdicts_and_claims` in `tests/casework/test_pools.py`.
`test_crews_that_release_0_5_took_for_one_are_parted_with_their_verdicts` has the upgrade.
