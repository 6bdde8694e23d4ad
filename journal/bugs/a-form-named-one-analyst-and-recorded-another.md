# A form named one analyst and recorded another

**Found by** a model that tested the console in a browser. A token was added to an open page's address while the node was slow.

**Cause.** The old page stayed in use until the new one had loaded.

**Fix.** The page is emptied when the tab changes hands, and work of several calls stops then.

**Test.** `test_a_form_goes_with_the_person_whom_it_names` in `tests/node/test_console_work.py`.
