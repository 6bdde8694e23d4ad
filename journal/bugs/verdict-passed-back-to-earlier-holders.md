# A verdict passed back to a name's earlier holders

**Found by** the tester of the fixes to verdicts, a model. In a reissue or query of an earlier range, the people who had
the names then got the later holders' id.

**Cause.** A range knows no aliases after its end, and the memory did not say since when a name was a member's.

**Fix.** The memory notes that time for each member whose name had been freed, in a trailing field that release 0.3.0
passes over.

**Test.** `test_a_group_of_later_holders_is_not_found_again_among_the_earlier_ones` in `tests/refresh/test_tracking.py`.
