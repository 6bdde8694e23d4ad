# Looking a name up again gave the old answer

**Found by** the tester of the console, a model. The page did not change after a new version.

**Cause.** The address was the same, so the browser sent no event.

**Fix.** Going to the address that is shown, by a form or a link, draws it again.

**Test.** `test_a_look_up_is_asked_again_and_its_name_filters_nothing` in `tests/node/test_console_truth.py`.
