# The console lost or overwrote drafts

**Found by** the tester of the console, a model. "Try again" and "Allowlist every member" dropped a draft, a slow answer
overwrote what was typed meanwhile, and a slow query pulled the page back to itself.

**Cause.** Drafts were noted only on leaving a page, and put back only once all of it had loaded.

**Fix.** Each keystroke is noted at once, and each field gets its text when it is drawn, however the page came to be
drawn. A query goes to its answer only if its form is still shown.

**Test.** `test_a_draft_outlasts` in `tests/node/test_console_truth.py`. The query has a test beside it.
