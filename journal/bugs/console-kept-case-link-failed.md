# The link back from a kept case gave an error

**Found by** the tester of the console, a model. It asked for a list with `kept=true`.

**Cause.** The link copied the page's whole source.

**Fix.** It leaves `kept` out.

**Test.** `test_a_kept_case_leads_back_to_its_list` in `tests/node/test_console_truth.py`.
