# Busy connections kept peers and operators out of a node

The tester of load, a model, let nodes open 1,024 files and had 560 relays each send a record every 1.5 s on a kept connection.
49 relays never got an answer, status hung, and a restarted peer listed the running node as down.

The new bound on connections caused it. A full table made room only by closing connections that had been idle for 2 s, so one in
constant use kept its place for ever. While the table is full, an answer now carries `Connection: close`, and those that wait are
accepted in the order in which they came. Links between peers and streamed answers are not closed. The cost is a new connection,
with its handshake, for some requests while the table is full.

`test_connections_that_are_never_idle_make_way_for_a_new_one` failed before the change.
