# An erasure changed whom a verdict covers, with no event

**Found by** the model that fixed the joining of verdicts, which looked for other changes of cover that had no event.

**Cause.** Member lists are rewritten as objects, and only changes of rulings were logged. A ban tool went on holding the
erased name.

**Fix.** After an erasure, each standing verdict whose list has shrunk is sent again.

**Test.** `test_earlier_members_stay_covered_and_an_absent_bystander_stays_out` in `tests/casework/test_ruling_again.py`.
