# One machine's fast clock expired every message

A model's review of the code booted first a machine with two nodes and a clock three days fast. The two agreed with
each other, closed three days of slots, and the floor followed. Live records were then refused as too old.

The median counted nodes, and one mate was enough company. Nodes of one machine share a clock, so they are one witness.

`windows/clock.py` now takes one clock for each machine, and each node probes three machines if there are that many. A
machine that is alone is believed only while its clock goes on from the last sure time, or from the calendar. After a
step it keeps the time that has really passed. After a start it cannot tell a wrong clock from a long outage, so it closes
only the periods that records have shown to have begun, until one bears the clock out. Status reports both, and a calendar that is ahead, as `clocks_wrong`.

Two other designs were dropped. Letting the calendar jump and winding it back would have to take back published
versions. Closing slots in step with a backlog's times would hide the outage from the heartbeat.

The tester of hosts, a model, then found two faults in the first fix. It closed nothing at all after a long stop, so a cluster
that was only sent files had no result for a day. And a machine that had been outvoted believed its own clock as soon as it
was left alone, if that was under ten minutes off. It now keeps the last time that machines agreed on. The cure for the first let
one stray line carry the calendar two days ahead. So in a leap past `--retain`, only records with no gap of an hour count.

`tests/windows/test_wrong_clocks.py` shows all of these.

Some of these rules were [made stricter later](idle-nodes-believed-a-leap.md).

It costs time. A cluster on one machine that was stopped for over ten minutes
reaches the present only at its first live record, or after ten idle minutes. If it was stopped for longer than
`--retain`, it idles for that long instead. A true step of its clock is followed after ten minutes. If
that one machine starts with a fast clock and its feeds stamp records by the same clock, nothing contradicts it, and
[only expiry is held back](fast-start-expired-the-only-machine.md).

One machine of several that starts alone has no agreed time to go on from. The tester showed that it closed the future if
it was under ten minutes fast. It now waits for another machine, or for ten minutes at least, whatever the distance.
