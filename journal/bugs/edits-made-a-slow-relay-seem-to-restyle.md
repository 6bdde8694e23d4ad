# Edits made a slow relay seem to restyle texts

**Found by** the tester of counting, a model, in the first version of [stored findings](../clocks-are-found-once.md). In heavy traffic with one slow relay, 1,064 of 36,046 messages were lost, all of them under ids that it never saw.

**Cause.** At a period's end, the slow relay's copy of an edit has come and the right ones have not. It then looks like a restyled copy of the first text, with a smaller error. Those ballots
widened the finding from 30 s to anything over 5 s, and marked the relay as one that alters texts. Edits without stamps were then taken for its copies.

**Fix.** An altered text never widens an error, and marks a relay only if it has that relay's error to the second. An edit's is always off by the edit's own delay.

**Test.** `test_edits_whose_right_copies_are_still_to_come_neither_widen_an_error_nor_show_altered_texts`.
