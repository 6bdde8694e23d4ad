# A followed log without ids was miscounted when it was cut or emptied

**Found by** the fixer of [rewritten logs](rewritten-log-counted-twice.md), a model. A log of 200 lines was cut to its last 50, with a
copy kept beside it, and 250 were counted. A flood that went on after a log was emptied with no copy was counted short.

**Cause.** Whether the counts of equal rows went on was decided by whether a copy was there. That says nothing of what the new file holds.

**Fix.** The rows decide. Equal rows have equal times, so those that a rotation parts all have the time of the rotation. If one relay's
recurring rows have two times, the log was rewritten, and the counts start again. If no copy is kept, or the two files start
alike, two recurring rows that had each been written just once show that too. One would not do, since a flood often
has a single line before the rotation. Otherwise the counts go on. Starting again
holds for that file alone. This lost lines at a plain rotation, and was [narrowed](rotation-taken-for-a-cut.md).

The tester of clients, a model, found more of the kind. An edited rotated file counted twice, because only the last file was compared. So did a log
whose every line was edited. Two shared lines at the start, such as a banner, lost a flood after a plain rotation. The same rule mends these.

**Test.** `test_a_log_without_ids_counts_right_through_any_cuts_rotations_and_restarts` in tests/feeds/test_follow.py, and those around it.

**Ruled out.** Looking for the new file's start in the copy takes a flood that several bots post in turn for a cut.

**What cannot be fixed.** A log that is cut down to its last line, and one that is emptied and then gets that line once more, are
the same bytes. The second is assumed. The doubt is always about lines of one time, and an expected failure shows it.

**Two more of the kind.** The tester of clients found that a copy which had just been compressed was not seen, so the feed now looks again before it
judges. It also found that a new log which began with all of a short renamed one took over its cursor, and lost those lines. It is now read from its start.
