# Slow backlogs refused each other

The tester of load, a model, saw only 6 of 12 slow senders of backlog finish. Bodies were read side by side until their first parts had filled
the 40 MiB for backlog. Whichever brought the next byte then got 503, however far it had come, and had to begin again over its slow link.

A body now gets more room only while all the rest of it would fit, and otherwise waits, which slows its sender. So one can always finish, and none is
thrown away. It still gets 503 if no body has moved for 5 s, since the room is then held by senders that have stalled.

Reserving a body's announced size at its start would be simpler. But three clients that announce 16 MiB and send nothing would then keep all backlog out.

The first fix had a gzipped or chunked body claim the most that it could ever need, and let no body begin while another waited. The tester of that change, a model,
stopped all backlog for a minute with one slow upload and one small gzipped body. Such a body now claims an estimate. Others pass one that waits, as long as together
they leave room for it, and it gives up its turn after 5 s.

`tests/node/test_backlog_room.py` and `test_slow_bodies_of_backlog_that_outgrow_their_room_together_all_finish` show it.
