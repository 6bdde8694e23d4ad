# A starting node refused live lines by its own clock

The tester who records clients' calls, a model, restarted a node whose clock was an hour slow. Until two mates had
answered, it rejected live lines as too far ahead, which tells a relay never to send them again.

Intake used the lower median of whatever clocks it had heard. With none or one other, that was its own.

The clock now gives the earliest and the latest time that may be right, and whether it is sure. A line is rejected only if
it is untimely by both. While the node is not sure, a line that seems to be ahead gets 503, and a line is too old only if
the closed slots say so. While the calendar is ahead of the clocks, that gets 503 too.

`test_a_node_that_starts_with_a_wrong_clock_refuses_no_live_line` shows it. While only two clocks are heard and they
disagree, a line that is timely by either is taken.
