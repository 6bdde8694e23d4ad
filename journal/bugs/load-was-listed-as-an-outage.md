# Load was listed as an outage

I found this in two runs of `short-of-cpu` on a very slow core. Status listed an outage of 10 s, through which records had been acknowledged.
The suite would have failed on it, since it is a wrong answer and not a lack of time.

An outage was any gap of over 10 s between heartbeats. On a starved node the heartbeat's write waits behind every seal's, so the gap showed only that
the node was slow. Closing a slot waited for that beat too, which made the gap longer.

A node now notes when it syncs a batch. If it has done so all through a gap, with no pause as long as an outage, the gap is no outage, and closing does not wait.
I did not take the ledger's answers for that sign, since a full ledger answers reads while nothing can be saved.

The first fix counted any batch. The tester of that change, a model, then made the ledger refuse writes: live lines were refused, but late ones still went to the last open
slot, and hid the outage. A batch now counts only while the present slot is open.

`test_a_heartbeat_that_is_held_up_while_records_are_saved_is_no_outage` and `test_late_records_hide_no_outage_while_the_ledger_takes_no_writes` show it.
