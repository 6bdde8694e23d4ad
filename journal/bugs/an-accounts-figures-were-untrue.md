# An account's figures were untrue

**Found by** a model that tested the console in a browser. 90 messages in ten minutes were 90 an hour, a membership began before the first message, and the busiest 20 passed for everybody.

**Cause.** The pace was over at least an hour, and a membership had the times of whole ranges.

**Fix.** The pace is over at least a minute, a membership is cut to the time in which the person spoke, and a table says how many messages it leaves out.

**Test.** `test_an_accounts_figures_are_true` in `tests/node/test_console_names.py`.
