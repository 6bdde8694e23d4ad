# An endless pipe kept rows on a quarter hour

**Found by** a tester, a model, as a lead. `send -` did not send its first rows until the pipe ended, if their dates were on a quarter hour and had a time beside them.

**Cause.** Such rows [wait for the file's other rows](whole-dates-rejected.md), but were looked at again only at its end.

**Fix.** They go on as soon as two rows more have shown a whole date than have contradicted theirs. One would let a single odd row settle them.

**Test.** `test_a_pipe_keeps_a_row_on_a_quarter_hour_only_until_others_show_their_dates_to_be_whole` in tests/records/test_exports.py.

**What stays.** A date such as `01/02/2026` still waits for the end without `--day-order`, as in 0.3.0. Two pipes can begin alike and later show opposite orders, and
a pipe that has shown one order can go on with another export's. Sending sooner would save rows under a wrong month. An expected failure shows it.
