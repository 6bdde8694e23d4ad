# Undo showed a lapsed benign verdict as standing

**Found by** the tester of the console, a model. After a verdict on a "changed" group was undone, the page and Decisions
showed plain benign.

**Cause.** The page removed the warning at the first verdict and never asked again. Decisions never asked.

**Fix.** Both read the report again after each change. A CSV row still has no verdict for such a group, which is what
the manual says of it.

**Test.** `test_undoing_brings_back_the_warning_that_a_benign_group_has_changed` in `tests/node/test_console_truth.py`.
