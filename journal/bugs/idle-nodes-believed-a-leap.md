# The only machine believed a leap that its feed contradicted

**Found by** the tester of the record, a model, in three ways. In each, the relay's clock was right and it never paused.

- It posted to one node. The others took the cluster for idle, believed a clock three days fast, and every message expired.
- After a boot with a slow clock, no node counted its lines as use. They believed that clock, and rejected live lines for good.
- After a boot with a fast clock, each period closed as it began, so ranges were answered before they had ended.

**Cause.** Each was a guess that saved waiting: that a node's own silence is the cluster's, that idleness confirms any leap, and that
a period which has begun is over.

**Fix.** In doubt, the time is one that must have come: the last that the calendar or a record has shown, plus the time since. Idleness
confirms only a leap that may be an outage, which is one forwards at a start, and a slot that any node opens ends it. No line is refused
as ahead while the calendar itself is ahead of the clock.

**Test.** `test_the_only_machine_goes_by_a_right_feed_that_posts_to_one_node` in `tests/windows/test_wrong_clocks.py`.

**Cost.** After a long stop with no live record, the result of the newest record's period takes up to ten minutes or one period, where it
took 20 s. A true step of the clock is followed only at a live record.
