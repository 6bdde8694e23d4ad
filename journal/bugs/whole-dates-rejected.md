# Whole dates on a quarter hour were rejected, and zones were dropped

**Found by** the tester of the fixes to feeds and files, a model. Beside a `time` that was the offset into a stream, 15 of 200 rows were rejected.
With `--map ts=When+Zone`, the cells `+01`, `GMT+1`, `CET` and `p.m.` were dropped without a word.

**Cause.** [Each row decided alone](time-of-day-dropped.md) whether its date was another zone's midnight, which one row cannot show. And only four
spellings were known to follow a clock.

**Fix.** A date on a quarter hour waits for the file's other rows, as one of unclear day order does. It is rejected only if more rows contradict their
dates than have dates that cannot be a midnight. In columns that the user joins, whatever follows a clock is read with it or rejected. Columns that Shoal joins
by their names give no zone, since `-01:30` may be an offset into a stream.

**Test.** `test_a_whole_date_on_a_quarter_hour_is_read_beside_a_time_into_a_stream` in tests/records/test_exports.py, and the two after it.

**What lost.** Always believing the date would put a whole day's chat at 23:00 of the day before, unseen.

**Cost and limits.** A followed log cannot wait, so it goes by the rows that it has read since it was started.
