# A group's page hid its result's gaps

**Found by** the tester of the console, a model. It said "No window is missing" of a range with an outage, and nothing
once the messages had expired.

**Cause.** It took the gaps only from the evidence.

**Fix.** The page shows the same warning as the list, from the result's coverage.

**Test.** `test_a_groups_page_shows_its_results_gaps` in `tests/node/test_console_truth.py`. It adds the gap to a real
node's answer on its way to the browser.
