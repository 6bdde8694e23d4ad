# Five small slips in the console

**Found by** the tester of the console, a model. A click after typing in a filter was lost, a reason was cut at 1,000
characters, a five-digit year showed the latest version, "Remove all 12" kept its count, and "Show it" on a look-up used
the name as a filter.

**Cause.** In turn: the list was drawn again while the button was down; the field had a `maxlength`; a time that could
not be parsed was left out of the address; the label was drawn once; and a look-up's `user` has the name of a filter.

**Fix.** The list waits for the button to be let go, the reason and the year are refused with a sentence, the label is
drawn again, and a look-up passes no filter on.

**Test.** Each has a test in `tests/node/test_console_truth.py`.
