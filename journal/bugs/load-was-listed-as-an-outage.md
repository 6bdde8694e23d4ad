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

## It came back

`short-of-cpu` failed in the same way on a very slow host, where acknowledgements took two minutes. The history was not kept, so I went by the code, and found two ways.
Both are now scripted in `tests/simulation/test_overload.py`, and both listed an outage of about 25 s.

- The node that found the gap went by its own saving. That trial has a node with a full disk, which saves nothing.
- A starved cluster takes mostly late records, and opens the present slot late, so its saving did not count.

A gap is now only a suspicion. The node asks its mates when they saved or acknowledged records, and lists only the silences of over 10 s that all of them share.
A mate that was heard lately must answer first, since it may only be slow. Acknowledgements count as well as saves, because under load they come many seconds later.
Late records are left out only once the ledger has refused a write as full. During a rolling upgrade no mate is asked, since release 0.6.0 cannot answer.

My first version went on counting each member's appends, and hid a 12 s pause of the ledger in `tests/windows/test_closing.py`. I tried three excuses for the edges of a gap
before I looked at the appends: they were retries on one member, which no second one ever confirmed. Only a batch that its crew has confirmed counts now.
