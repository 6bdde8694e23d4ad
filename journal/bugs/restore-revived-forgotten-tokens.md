# A restore brought back tokens that the cluster had forgotten revoking

**Found by** a model that tested the operator's tools. After 800 revocations, a restore that had read the old ledger let 300 of the tokens work again.

**Cause.** The ledger lists only the last 500 revoked tokens, and a restore went by that list.

**Fix.** Once the list is full, each record of withdrawals also notes which tokens still worked, and when. An older token that is not among them stays out.

**Test.** The last in `tests/cluster/test_withdrawals.py`.
