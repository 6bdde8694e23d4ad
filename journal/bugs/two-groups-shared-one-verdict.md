# Two groups of one version shared one verdict

**Found by** a model that tested casework. Ruling on the second overruled the first.

**Cause.** A new id is a hash of the members, so a crew got the very id that had given way to another.

**Fix.** No new group gets an id that leads to another, and pooling makes no such ids.

**Test.** `test_a_new_group_never_gets_an_id_that_leads_to_another` in `tests/long/test_series.py`.
