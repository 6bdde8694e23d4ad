# Slowly sent backlog shut out live records

The tester of stress, a model, had 40 relays send backlog over slow links, and live records got 503. A body that takes over 5 s loses its
turn, so that it keeps no other backlog out. But it went on being read, and such bodies together filled the node's 64 MiB.

Backlog may now hold only 40 MiB of that, which leaves room for the largest live body. The node also waits for 2 KiB of a body before it
decides which kind it is, since a slow link's first piece may hold no whole record.
`test_backlog_that_comes_slowly_leaves_room_for_live_records` shows it.
