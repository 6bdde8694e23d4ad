# One dead connection stopped a feed for good

The tester of clients, a model, found it. A proxy forgot one connection without closing it. The feed never sent another line and
said nothing, and `send --timeout 10` hung.

**Cause.** No call had a time limit. The client only asked whether the node was alive, and it asked on another connection, which
worked.

**Fix.** Each try has a limit, which starts again with each piece of the answer: 30 s for a save or a status, 10 minutes for calls
that make a node work, and more for a large body. The limit doubles up to three times, since a slow link looks just the same.
Those tries do not use up the caller's patience, or a feed on a slow link would start again from the shortest limit for ever.
`--timeout` now bounds a try too.

TCP keepalive was the first idea, but a proxy that has lost the far side still answers it.

**Test.** `test_a_batch_on_a_dead_connection_is_sent_again` and `test_a_timeout_ends_a_send_on_a_dead_connection` in
tests/cli/test_client.py.

**Cost and limits.** A save that a busy node holds for longer than its limit is sent twice, and counts once.
