# Ruling again lifted earlier bans

**Found by** models that used the product as analysts. A ban list kept 35 of 87 accounts of a crew that changed them.

**Cause.** Each verdict's list replaced the last one.

**Fix.** The same verdict adds to the standing list, by compare-and-swap. The reach and the answer name whoever is
released.

**Test.** `test_earlier_members_stay_covered_and_an_absent_bystander_stays_out` in
`tests/casework/test_ruling_again.py`, and `tests/casework/test_decisions_model.py`.
