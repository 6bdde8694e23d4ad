# A window that was written off hid renamed people from searches

**Found by** the record checker, after a recovery. The account of a renamed person had no messages, and said that nobody of that name had any.

**Cause.** A name that results give nobody means whoever has gone by it. That step was left out whenever the coverage listed a missing window.
Only `allow_missing` once let that happen. But a window that is written off is listed too, for as long as its time is retained.

**Fix.** The step is left out only with `allow_missing`.

**Test.** `test_a_window_that_is_written_off_stays_missing_and_holds_nothing_up` in `tests/cluster/test_lost_crews.py`.
