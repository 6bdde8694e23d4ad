# `--map a+b` dropped `b` after a colon

The tester of files, a model, found it. Links in a column of their own were lost whenever the text had a colon, and a null part
became the word None.

**Cause.** A rule for a date that has its own time of day applied to every field. It also let the midnight that a spreadsheet adds
hide the real time.

**Fix.** Only times have that rule, midnight gives way to the time beside it, and empty parts are dropped.

**Test.** `test_joined_columns_lose_no_part_and_gain_none` and the test after it, in tests/records/test_exports.py.

The tester of clients, a model, then found that `Time (UTC)` beside `Date` was not joined at all. That name and a few like it now
are, and any row that is left with a bare date is counted in a warning. `test_a_date_finds_its_time_column_or_says_that_it_has_none`
shows both.
