# Undoing a verdict forgot its exceptions

**Found by** a model that tested the clients. After going back to an earlier verdict, the next one covered somebody who had been left out by name.

**Cause.** Exceptions were read only from the verdict that stood again.

**Fix.** They are also read from the one that was taken back.

**Test.** `test_the_newest_decision_on_a_bystander_holds_across_a_pool_and_an_undoing` in `tests/casework/test_pools.py`.
