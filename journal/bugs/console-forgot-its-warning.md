# The console forgot its warning after Back

**Found by** the tester of clients, a model, as a lead. After a warning that a colleague had ruled, leaving the page,
coming back and pressing Enter overruled the colleague.

**Cause.** The warning put the new revision into the draft, but the hold on Enter ended with the page.

**Fix.** The draft takes the new revision only when she edits or saves it. Until then, coming back warns her again.

**Test.** `test_a_draft_that_comes_back_overrules_nobody_unseen` in `tests/node/test_console_truth.py`.
