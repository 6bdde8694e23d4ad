# The allowlist hid whoever took a listed bot's name

**Found by** a tester, a model, as a lead from the code. The bot renamed, and the stranger who took its name was hidden.

**Cause.** Members were matched by their bare names.

**Fix.** An entry means whoever had the name when it was made, and a result says since when each member had theirs.
Listing a name again after it has changed hands lists the new holder too. At first that replaced the old one, which a tester found. Entries of 0.3.0 go by their wall time.

We also tried hiding the renamed bot. That let a spammer hide behind a listed name that it had freed, which an older test forbids, so it was undone.

**Test.** `tests/casework/test_allowlist.py`.

## It hid the earlier holder too

**Found by** the tester of clients, a model. Listing a new bot hid the campaigner who had had its name, in older versions and queries.

**Cause.** A range knows no freeing after its end, so it shows the earlier holder under the bare name, with nothing to compare.

**Fix.** An entry notes since when its holder has had the name, and applies only to ranges that end later. We found three more of the kind.
A former holder who took the name back was hidden by the next holder's entry. The holder in between was hidden by theirs, and was found
by a look-up of their other name. And listing a former holder did not hide them where results still used the bare name.

A result says 0 both for an earlier holder who is back, and for a later one who is back after the first freeing has expired. So the entry
also notes until when that freeing is kept, and goes by the 0 only until then.

**Cost.** Adding names reads their aliases once more. A name that has been freed since the result in view no longer hides its member there, and
the answer says what to list. Entries from before this fix note no such time, and go on hiding earlier holders until they are taken off and added again.

## A group with listed members could double and stay benign

**Found by** the tester of clients, a model. The verdict counted all members, and the later report only those that it showed. Both now count all.
So a benign group also asks for a new look if it doubles by listed bots.

The tests of both are in `tests/casework/test_allowlist.py`.
