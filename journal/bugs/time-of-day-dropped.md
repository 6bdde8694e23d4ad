# A date or the time of day beside it was dropped

**Found by** the tester of clients, a model. Exports from pandas, Rails and Excel had every message at midnight, or in 1970 or 2000, with exit 0.

**Cause.** Whichever of the two cells looked like a whole time stood alone. A date as an epoch looks so, and so does a time of day with a dummy date.
A midnight also stood alone beside any time that was not `H:MM`.

**Fix.** An epoch is a date like any other, and a dummy date is taken off. A date stands alone only if it has a time of day that is not
midnight. One that may be midnight in another zone must agree with the minutes beside it. What does not fit is rejected. A zone in a
column of its own, which `--map` had dropped, is now joined too.

**Test.** `test_a_date_and_the_time_of_day_beside_it_are_read_however_they_were_saved` in tests/records/test_exports.py, and the one after it.

**Cost and limits.** The rule for another zone's midnight rejected sound rows, and was [replaced](whole-dates-rejected.md).

The same tester found that `20260115090004` was read as milliseconds in the year 2612. It is now read as a date and a time.
