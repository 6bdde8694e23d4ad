# Backlog with a long first message passed for live

The tester of load, a model, put a 5 KB message at the front of each slowly sent backlog, and live batches got 503.

A body was dated by the whole records in its first 2 KiB. With none there, it was taken for live, and so skipped the queue and the
room for backlog. The node now reads on to 32 KiB in that case. It goes no further, because the sample is parsed in the event loop
and held outside every room. So a backlog with no whole record in its first 32 KiB still passes for live.

The case `long` of `test_backlog_that_comes_slowly_leaves_room_for_live_records` failed before the change. The case `over 32 KiB`
is an expected failure.
