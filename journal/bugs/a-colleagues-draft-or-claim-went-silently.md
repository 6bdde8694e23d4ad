# A colleague's draft or claim went silently

**Found by** a model that tested the console in a browser. Signing out erased another tab's draft, and a verdict ended a claim.

**Cause.** Neither looked first.

**Fix.** Tabs tell each other of unsaved verdicts, and both actions warn before they go ahead.

**Test.** `test_signing_out_asks_before_it_drops_another_tabs_draft` in `tests/node/test_console_work.py`.
