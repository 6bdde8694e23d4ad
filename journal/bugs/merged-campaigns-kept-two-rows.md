# One campaign kept two rows

**Found by** the model that wrote the long results, and shown by one that tested casework.

**Cause.** Nothing linked a long group's record to the group that took it in.

**Fix.** The queue leaves out an unruled, unclaimed part that only long results have shown, while its pool's row stands
for it.

**Test.** `test_unruled_campaigns_that_become_one_leave_one_row` in `tests/casework/test_pools.py`.
