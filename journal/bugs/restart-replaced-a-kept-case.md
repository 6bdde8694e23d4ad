# Each restart replaced a kept case with an empty one

**Found by** the tester of clients, a model, in a group that had had 21 verdicts.

**Cause.** A group keeps its last 20 verdicts, but its first case and the last 19. The node that finishes failed cases took the verdict whose case
had made way for a failure. It made that case again, without the expired messages, and the next oldest made way for it.

**Fix.** When a group has all the cases that it may, none is made up for a verdict that is older than the 19, or whose messages have expired.

**Test.** `test_a_case_that_has_made_way_is_not_made_again_but_one_that_failed_is` in `tests/casework/test_kept_cases.py`.
