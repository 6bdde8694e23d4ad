# A row that a long result had opened closed by itself

**Found by** a model that tested verdicts on a running cluster. Benign bots dropped a phishing link once an hour, and their next period closed the row. If they were in every period, it never opened.

**Cause.** Lasting changes were taken only from periods.

**Fix.** Each series has its own lasting changes, and a row leads to a long result that has more.

**Test.** `test_a_link_that_only_long_results_show_opens_a_row_until_the_next_verdict` in `tests/casework/test_slow_changes.py`.
