# Backlog with a long first message passed for live

The tester of load, a model, put a 5 KB message at the front of each slowly sent backlog, and live batches got 503.

A body was dated by the whole records in its first 2 KiB. With none there, it was taken for live, and so skipped the queue and the
room for backlog. The first fix read on to 32 KiB, which only moved the fault there.

The node now reads on until it has passed the longest line that a record may take, and a body with no record by then counts as backlog.
What it reads past 32 KiB has a room of its own, so it is bounded and holds up no usual request. Only a sample's last 256 lines are parsed,
since that happens in the event loop.

That rule at first also caught a body of one line with no line feed, as the tester of the change found. A body that has already ended is now never taken for
backlog without a date (`test_live_records_with_no_last_line_feed_are_no_backlog`).

The cases `long`, `over 32 KiB` and `over a line` of `test_backlog_that_comes_slowly_leaves_room_for_live_records` show it.
