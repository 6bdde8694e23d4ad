# A restore on the wall clock erased a stranger

**Found by** a model that tested the operator's tools.

**How it showed.** Alice was `guest` in a backup. Much later another `guest` was erased, as the last of nine people. The restored cluster had none of Alice's 20 messages.

**Cause.** One name in common counts only if the erasure's knowledge reaches back to the backup's end. That end was guessed from the newest outage. Slots go on
closing while the erasures are made, so after a window or two the guess was the present.

**Fix.** The restore writes the backup's end into the ledger.

**Test.** The last in `tests/erasure/test_restored.py`.
