# A cut copy counted twice when both relays were wrong

**Found by** the tester of counting, a model. Only a relay that was 9 s fast and one that was 9 s slow and cut texts saw a message, and it counted twice.

**Cause.** One clock had to account for the whole gap between a cut text and its whole one.

**Fix** (`identity/same_message.py`). Where stamps show that only wrong relays gave both times, the texts are copies if both errors point to the same true time.
The whole text counts, at its own time.

**Tests.** `test_a_slow_relays_cut_copy_beside_only_a_fast_relays_whole_one_counts_once`, and its neighbour for an edit that the two errors do not account for.

**What is left.** Without stamps such a pair still counts twice. Taking every pair at the sum of two errors for copies would lose the edits of right relays.
