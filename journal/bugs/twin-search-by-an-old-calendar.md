# A node without the ledger said that its lanes had no twins

**Found by** a model that tested counting. One node of three lost etcd for a period, and 80 of 120 far copies counted twice for good.

**Cause.** The node searched by its own page of the calendar, which did not have the slots that it was asked about. It found nothing new, and answered that it was done.

**Fix.** The call says which slot the caller has seen closed. A node that cannot catch up gives no answer, so a mate searches the lane, or at last the caller.

**Test.** `tests/identity/test_twin_searches.py`.
