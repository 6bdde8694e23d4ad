# The allowlist hid whoever took a listed bot's name

**Found by** a tester, a model, as a lead from the code. The bot renamed and was shown, and the stranger was hidden.

**Cause.** Members were matched by their bare names.

**Fix.** An entry means whoever had the name when it was made, and a result says since and until when each member had theirs.
Listing a name again after it has changed hands lists the new holder too. At first that replaced the old one, which a tester found. Entries of 0.3.0 go by their wall time.

**Test.** `tests/casework/test_allowlist.py`.
