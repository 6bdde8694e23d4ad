# A verdict and its event are one write

A trial as a trust-and-safety team found that no verdict reached any other tool. Webhooks worked their alerts out from the published
versions, which are numbered and kept. Verdicts have no such order: each is one ledger entry that keeps its group's last 20 rulings.

## Where the event is kept

Only the last of these was built. The others were rejected on paper.

| Option | Against it |
|---|---|
| The node that takes a verdict calls the webhooks | If it dies between the write and the call, nobody knows that a call is owed. |
| The sender compares all verdicts with what it has sent | Each look reads every verdict ever given, and a receiver that is down for 20 rulings of one group misses some. |
| A queue in each webhook's entry | A swap guards one key, and that must be the verdict's. A full entry would have to drop events. |
| One key for each webhook and event | The ledger's scan has no limit, so a dead receiver's whole backlog would be read at once. |
| **One key for the event in the verdict's swap, which the sender then numbers** | Chosen. It costs a second write, and may log an event twice. |

Each webhook has a place in the numbered log and a list of what it is still owed. When that list is full the place stops moving, so the cap
delays events and drops none. The log is deleted as the webhooks pass it, and with no webhook it is always empty.

## The event names nobody

It holds the ruling, and the members are read from the ruling's member list when the call is made. So a large group's event is as small as any,
and an erasure has only a reason to mask. The price is that the list must outlive the event. Two things deleted lists: a group's 21st ruling,
and `shoal cases --forget`. Both now wait until no webhook is owed an event of that group.

A collector could read an event, wait out an erasure, and then log the unmasked reason. So an erasure writes the log's counter between its
passes over the new events and the numbered ones, which makes that collector's swap fail. A backup reads the ledger in two scans. With the first name
that we planned for the keys, `event/`, it could have held an event without its verdict, and the restored cluster would have banned people on a verdict that it did not have.

## Order

A count of each group's events would go back after a restore, and a ban tool would then ignore every new verdict. So the number is the time in
milliseconds, or one more than the last if that is greater.

Numbers alone would meet the promise, but many receivers will ignore them. If a `given` fails and is repeated after its `withdrawn`, such a
receiver bans people who were cleared. So one group's events are sent in order. The exception is an event whose member list cannot be read.
That may be for good, and ruling again is the way out, so later events pass it.

## Pauses

Release 0.4.0 made three failing calls every 15 s at most. One longer pause for the whole webhook would let a single event that the receiver always
refuses delay every ban by a minute. So there are two. A timeout, a 408, a 429 or a 5xx pauses all calls, for up to 15 s. Any failure pauses the repeats,
for up to a minute. `Retry-After` is kept in the ledger, so the next sender obeys it too.

## Under faults

This is one run, on four nodes and three etcd members that shared two cores. At rest, a receiver had the event 0.11 s after the verdict's request began, as the median of 21.
Then three clients gave and withdrew verdicts on eight groups for 90 s. A node was killed ten times, every second time the sender, and the receiver failed a tenth of its calls.
All 356 acknowledged verdicts arrived with the right members, among 468 events. None was out of order, and each group's last event matched its standing verdict.
