# A log that came and went unseen was vouched for

**Found by** a model that worked on watermarks, which listed it as a known issue.

**Cause.** A follower that found its last file, and then the present log, took the one to follow the other.

**Fix.** After a rotation that it did not watch, a silence of over a minute between two files is a gap, as it is for `shoal send`. A gap at every such rotation would have cost each restart a complete result.

**Test.** `test_a_log_that_came_and_went_while_the_feed_was_away_leaves_a_gap` in tests/feeds/test_vouched_lines.py.
