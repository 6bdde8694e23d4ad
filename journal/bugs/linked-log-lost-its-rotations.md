# A linked log lost the lines that were rotated while the feed was stopped

A tester, a model, suspected it from reading the code, and a test confirmed it. The feed warned, and went on with the new log.

**Cause.** Rotated files were sought beside the link, and they are beside its target.

**Fix.** Both folders are searched, by both names.

**Test.** `test_a_linked_log_may_be_rotated_while_the_feed_is_stopped` in tests/feeds/test_follow.py.

**Cost and limits.** A feed that followed a link under 0.3.0 sends the target's rotated files once after the upgrade.
