# Two stray quotes swallowed rows that left out their last cell

**Found by** the tester of clients, a model. Of 200 rows, 105 were counted, with exit 0.

**Cause.** [A line passed for a whole row](stray-quotes-swallowed-rows.md) only with as many cells as the header, though shorter rows are read.

**Fix.** It needs only to reach the time, the user and the text.

**Test.** `test_two_stray_quotes_cost_one_row_among_rows_that_leave_out_their_last_cell` in tests/records/test_exports.py.
