# An outage that ended just after a close was due was listed nowhere

The tester who records clients' calls, a model, paused every node for 28 s of a 30 s window, and let them go on half a
second after it was due to close. Neither status nor the result listed an outage.

To save a read, a close that was under 2 s late did not look at the heartbeat. The closed slot then counted as a sign of
life. A close that was waiting on a paused ledger did the same, since it read the time again afterwards.

A node now closes only as of a time for which it has seen a heartbeat under 10 s old, and reads that time before it
writes. If it needs the heartbeat, it reads it just before the close, so the close is no later than it was.

`test_an_outage_that_ends_just_after_a_slot_was_due_to_close_is_listed` shows it.

## A close that landed late hid a short outage

**Found by** the record tester, a model. With windows of 2 s and live traffic, etcd was paused for 12 s, and no outage was listed in 3 of 3 pauses. Pauses of 25 s were listed.

**Cause.** A node closes as of any time within 10 s of its last heartbeat or saved batch. Logging on real nodes showed that such closes, sent during the pause,
landed when it ended. The gap between heartbeats was 14 s, but the last closed slot had ended under 8 s before, and that counts as a sign of life.
By that reasoning an outage of up to about 20 s can be hidden. The limit was not measured.

**Fix.** A node closes a slot only once the ledger has answered it, or it has saved a batch, after that slot's end. So a close proves no more than was true when
it was sent. The read that warms up the link before a close already serves, so with a grace of a quarter of a second or more this costs no time. Judging the gap by the
heartbeat alone would have listed outages on a starved cluster, whose closes go on while its heartbeat waits.

**Test.** `test_an_outage_is_listed_although_a_close_that_was_sent_during_it_lands_at_its_end` in `tests/windows/test_closing.py` pauses the simulator's ledger for 12 s. It showed
the fault only once the writes landed newest first, and then in 8 of 8 cases.
