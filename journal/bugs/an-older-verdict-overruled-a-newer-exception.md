# An older verdict overruled a newer exception

**Found by** a model that tested the clients. A verdict on a part covered a bystander whom its pool's verdict had left out.

**Cause.** Anybody on the part's own list counted as decided, however old that list was.

**Fix.** The part's verdict counts as having included them only if they were already left out when it was given. Single and bulk verdicts ask one function, and a group's page shows its answer. While the group records are away, the pool is found in the newest long result.

**Test.** `test_the_newest_decision_on_a_bystander_holds_across_a_pool_and_an_undoing` in `tests/casework/test_pools.py`.
