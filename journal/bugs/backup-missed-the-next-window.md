# A backup lacked acknowledged lines of the next window

**Found by** the tester of the operator's tools, a model.

**Cause.** It waited only for the window of its own moment, and a fast relay's lines may be in a later one.

**Fix.** It waits for every slot that the calendar lists as open. That can take one window longer.

**Test.** `test_it_waits_for_a_later_window_that_has_acknowledged_records` in `tests/cluster/test_backup_faults.py`.
