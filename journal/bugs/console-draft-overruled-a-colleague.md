# After Back, one Enter overruled a colleague

**Found by** the tester of the console, a model. A restored draft was saved over a ruling made meanwhile, with no
warning.

**Cause.** The page came back with the new revision and the old text.

**Fix.** The revision that was seen is a field of the form, so it is part of the draft.

**Test.** `test_a_draft_that_comes_back_overrules_nobody_unseen` in `tests/node/test_console_truth.py`.
