# A followed log without ids counted twice when it was rewritten

**Found by** the tester of the fixes to feeds and files. A log lost its last line while the feed was down, and 1,099 of
600 lines were counted. Release 0.3.0 counted 600.

**Cause.** The feed reads a changed log from its start. The counts of equal rows now outlive a restart, so each line got
the id of a repeat.

**Fix.** The counts go on only into a file that follows the last one: another file must hold what was last read, and the
two must not share their first lines. The spool records when they start again.

**Test.** `test_a_log_without_ids_counts_once_when_it_is_rewritten` in `tests/feeds/test_follow.py`, and the tests after
it.

A first try took a deleted file that was still open for a rotated one. The rule about another file was later
[replaced](cut-log-counted-twice.md).
