# Some dates were guessed against the day order

The tester of files, a model, found it. `01.12.2026` was December despite `--day-order mdy`, and `26-01-15` was in 2015.

**Cause.** Dots always meant that the day came first, and a short year always came last.

**Fix.** `--day-order` decides both. Without it, a dashed date that could start with its year is rejected. So is a dotted date
that reads only with the month first, since its neighbours would be misread in silence.

**Test.** `test_dates_with_dots_or_a_short_year_follow_the_day_order_or_are_rejected` in tests/records/test_exports.py.

**Cost and limits.** A file with dates such as `15-01-26` now needs `--day-order`.

**What cannot be fixed.** `26/01/15` is still read with its year last. A file of 15 January 2026 with the year first, and a British one of
26 January 2015, are the same bytes. Rejecting it as for dashes would also refuse `15/01/26`, which is how many spreadsheets save a date. An expected failure shows it.

It is no longer silent. A warning counts the rows whose date would be a more recent one with its year first, and not in the future. So `15/01/26` gets none.
`test_a_date_that_would_be_more_recent_with_its_year_first_is_named` shows both.
