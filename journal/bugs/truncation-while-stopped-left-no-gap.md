# A truncation while the feed was stopped left no gap

**Found by** a model that worked on watermarks, which listed it as a known issue.

**Cause.** Only a running follower noted a truncation. An inode's number could not show one afterwards, because a new log often gets that of a packed one.

**Fix.** The spool keeps the inode's generation too. If the log is the same file and no longer has what was read, each turn to another file leaves a gap until the follower is back in the log.
Where the file system has no generations, a reused inode leaves a needless gap between two lines.

**Test.** `test_each_of_several_truncations_leaves_a_gap_through_another_restart` in tests/feeds/test_vouched_lines.py, and the one before it.
