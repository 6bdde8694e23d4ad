# A long result gave benign bots a crew's id

**Found by** a model that tested casework. One thin period had shown both as one group.

**Cause.** Across series, only a record's nearest members were compared, guests and all, and ties went by id.

**Fix.** Every appearance is compared, without guests, and an exact match goes first.

**Test.** `test_groups_that_one_period_took_for_one_have_their_own_ids_in_a_long_result` in `tests/long/test_series.py`.
