# Status was silent when expiry stopped

**Found by** the models that found results which never expired.

**How it showed.** Those clusters were healthy while they kept names for ever.

**Cause.** Status knew the usual reasons for expiry to wait, and never looked at the age of what is kept.

**Fix.** It compares the floor and the oldest version of each series with their times. It goes by a version that is a few refreshes old, so a leap of the clock raises no alarm.

**Cost.** Status makes five more small reads of the ledger.

**Test.** `test_status_fails_if_expiry_has_stopped` in `tests/refresh/test_result_expiry.py`.
