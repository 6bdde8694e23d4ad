# A time with a dot lost its minutes

**Found by** the tester of clients, a model. In a CSV with times such as `21.38`, a whole hour's messages fell in one second, with exit 0.

**Cause.** Python's `fromisoformat` takes any fraction for one of a second. It also takes `21-05` for an hour and an offset, the zone in
`2026-01-15+01:00` for a time of day, and the offset `+05.30` for five hours.

**Fix.** These forms are rejected, in files and in requests alike, and the reason shows how to write the time. They are not read as hours and minutes,
because ISO 8601 gives each another meaning.

**Test.** `test_a_time_whose_marks_leave_a_doubt_is_rejected` in tests/records/test_exports.py, and the two after it. Of 31,800 spellings of one time,
0.3.0 misread 1,080, and 160 are misread now. Those that were looked at mix marks, as `21:05-10` does, which is valid ISO 8601 for another time.

**Cost and limits.** Each ISO time costs one more pattern match. `2026-01-15+21:05` was the only form that had been read rightly and is now rejected.
While releases are mixed, a node of 0.3.0 still takes these times.
