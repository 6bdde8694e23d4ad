# The queue showed verdicts that had been given up

**Found by** a model that tested the operator's tools. After the loss of the ledger's key, their rows stayed closed.

**Cause.** They were deleted with no marker for the group records.

**Fix.** The marker is written first.

**Test.** `test_a_verdict_that_is_given_up_with_its_key_leaves_the_queue` in `tests/casework/test_verdicts_in_outages.py`.
