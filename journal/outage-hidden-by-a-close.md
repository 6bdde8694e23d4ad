# An outage that ended just after a close was due was listed nowhere

The tester who records clients' calls, a model, paused every node for 28 s of a 30 s window, and let them go on half a
second after it was due to close. Neither status nor the result listed an outage.

To save a read, a close that was under 2 s late did not look at the heartbeat. The closed slot then counted as a sign of
life. A close that was waiting on a paused ledger did the same, since it read the time again afterwards.

A node now closes only as of a time for which it has seen a heartbeat under 10 s old, and reads that time before it
writes. If it needs the heartbeat, it reads it just before the close, so the close is no later than it was.

`test_an_outage_that_ends_just_after_a_slot_was_due_to_close_is_listed` shows it.
