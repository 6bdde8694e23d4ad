# Exceptions were lost between a pool and its part

**Found by** a model that tested verdicts on a running cluster. A bystander was covered by a verdict on a query's pool, on an older pool, or on a part that had left the long horizon.

**Cause.** Exceptions followed the parts of the newest long result.

**Fix.** They follow shared members. See [pools](../pools.md).

**Test.** `test_a_pools_exception_holds_for_a_part_that_has_left_the_long_horizon` in `tests/casework/test_exceptions.py`.
