# The allowlist hid whoever took a listed bot's name

**Found by** a tester, a model, as a lead from the code. The bot renamed, and the stranger who took its name was hidden.

**Cause.** Members were matched by their bare names.

**Fix.** An entry means whoever had the name when it was made, and a result says since when each member had theirs.
Listing a name again after it has changed hands lists the new holder too. At first that replaced the old one, which a tester found. Entries of 0.3.0 go by their wall time.

We also tried hiding the renamed bot. That let a spammer hide behind a listed name that it had freed, which an older test forbids, so it was undone.

**Test.** `tests/casework/test_allowlist.py`.
