# A whole time was joined to the column beside it

**Found by** the tester of the fixes to feeds and files. A file with an epoch `date` beside `time_utc` had every row
rejected.

**Cause.** A `date` column was always joined to a column that is named like a time of day.

**Fix.** A part that is a whole time by itself stands alone, within [limits that came later](time-of-day-dropped.md).

**Test.** `test_a_whole_time_is_not_joined_to_the_column_beside_it` in `tests/records/test_exports.py`.
