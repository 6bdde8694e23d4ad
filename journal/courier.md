# A courier for the refresh

## The problem

On 400 one-core machines a member computed for 0.6 s and waited for 9. [The tables](where-the-time-goes.md) put 5 s of the critical path on payloads on their way, and 4 s on members without a core.
Every payload passed through the event loops of two nodes. Those loops also save records, act as hubs and answer analysts, and among 400 of them some are always busy.
In a live event one loop held a refresh up for 18 s, and beside analysts one payload waited 10.6 s for its sender's.

Priorities could not help while that was so. A seat that outranks its node starves the loop that must carry its payloads.

## The options

| Option | Verdict |
|---|---|
| A thread in the node, with a loop of its own | Not built. It would wait for the GIL after each system call, and on one core the holder may not be running. |
| Members own the connections | Not built. It has the fewest hops, but a mate or a restarted resident would make 36 handshakes on the critical path, and a member that computes reads nothing. |
| Pausing ingest during a refresh | Not built. It would delay every acknowledgement, and do nothing about reads or repair. |
| A second port for the payloads | Not built. Every firewall and list of hosts would have to change. |
| **A process beside the node, behind the node's port** | Built. |

The courier runs the same `Mail` and `Mailbox` as the node does. The node still plans, polls, reads, and confirms seals.

- **A line is only a short cut.** A letter with no line goes by the node's links, and one that comes to the wrong process is passed to the other. So nodes with and without couriers work together, and a line that ends only makes its sender send again.
- **Both ends use one connection.** Links are one for each direction. That halves the handshakes, and lets TCP's acknowledgements ride on payloads.
- **A line is pinged only when no letter has come for a second.** A link pings once a second while it has notes. With 38 peers that is 152 packets' ends a second, about as many as the refresh's own payloads. That is counted, and not timed.
- **It starts from 17 nodes.** We did not measure where it begins to pay.

## Slow nodes reduce nothing

A reducer has 152 ends of payloads in each keyed sum, and a seat that only sends has 36. So 82% of the seats now reduce, and a slow node changes places with one of the others.
[An earlier trial](tuning.md) with half of the seats reducing had lost, because each reducer then has twice the work.

Partners had made their hosts the slowest machines. On one core a partner runs after its host's own seat, so it can overtake only a node that is over twice as slow. Only such nodes now get one, or a late mate.

## The numbers

One cluster of 400 one-core machines ran five variants in turn, one for each period of 30 s, with 2,000,000 users and Debian's Python 3.11.2. Each variant includes those above it. The rest of the code was that of 0e4d2885.

| Variant | Steady lags, s | Median | The path in the third of them: CPU, no core, on the way |
|---|---|---|---|
| The node's links | 11.7, 9.6, 10.7 | 10.7 | 1.3, 3.3, 2.8 |
| The courier | 10.8, 10.0, 9.7 | 10.0 | |
| Slow nodes reduce nothing, and few have partners | 11.2, 9.6, 9.8, 9.2 | 9.7 | 1.5, 2.5, 1.8 |
| Fewer mates for late seats | 11.5, 10.3, 8.4, 10.2 | 10.3 | 1.2, 2.2, 1.8 |
| The courier and its seats at a niceness of -8 | 9.9, 9.7, 7.2, 16.5 | 9.8 | 1.6, 1.4, 1.1 |

The steady lags differ by less than their noise. The paths are clearer: from the first row to the last, the rounds went from 7.4 s to 4.1. Each of the last row's slower refreshes had a cause outside the rounds or more of them:
a plan that came 1.7 s late, a flood's 18 further hops, and one seat that was read at 9.9 s. **The gain of the third and fourth rows by themselves is not shown.** We kept them on the arithmetic above.

Under load the difference is large, though each figure is one refresh. Beside 25 analysts the analysis took 42 s by the links and 14 s by the couriers. In a live event, the last variant's lag was 16.8 s, between 24.3 s for the fourth and 30.8 s for the first.

## What the run showed besides

- **A partner from outside the crew is worse than none.** The seat that was read at 9.9 s had one, which needed 13 s to fetch the windows. It counted as the seat's second replica, so an idle mate with the tables was never called. Partners now come only from the crew.
- **Beside a reissue the plan came 0.6 s before the close at best,** and the median seat was then read a second later than usual. A large cluster now plans as the grace begins, and holds its reissues for up to a quarter of a period.
- **The sender's side was the slow one.** We had expected the receiver's loop. Of 3.5 s on the way, 2.6 passed before the sender's node had written the step's last payload. The network itself took under 22 ms for 99% of payloads.
- **A high priority makes the node's own process late with polls,** so a few live nodes are called silent in each refresh. Their mates have a low priority, and are let go again.

## Old and new in turn, on one machine

We timed 0e4d2885 and e375f46a in turn, three times each, in a sandbox that ran nothing else. The new one has all of that day's changes, including [the heads](heads.md), which were taken back afterwards.
The command was `python -m benchmarks.trial rehearse DIR --nodes 24 --cores 1 --seed 70419 --every 20 --horizon 200 --backlog 200 --settle 50 --patience 25 --script steady:3,event:2,event+analysts --analysts 10`.

| | Old | New |
|---|---|---|
| The worst lag of each run, s | 4.3, 4.8, 4.5 | 4.1, 4.0, 4.1 |
| Steady lag, median, s | 3.3 | 3.2 |
| Lag in the event, median, s | 3.9 | 3.9 |
| Lag in the event beside analysts, s | 4.3, 4.8, 4.5 | 3.9, 3.9, 3.8 |
| CPU of the whole run, s | 2,697, 2,374, 2,527 | 1,967, 2,068, 2,053 |
| The trial's check of the counts | Passed three times | **Failed three times** |

So at this size the lag gains only beside analysts, and the CPU falls by a fifth.

The sandbox kept too little output to say which count failed, so we repeated the new one once, without the heads. Its first steady result had 83.5% of the messages, and the five after it had 99.98% or more.
That result listed all 399 relays as behind, with the 80 s that it lacked as their gap. Those records had been collected into the next window, as the manual allows, and the next result had them.
So the answer said truly what it lacked, but the backlog came a result later than the trial's 50 s of settling allow. The likely cause is that [a backlog now stands still](node-beside-a-refresh.md#a-backlog-stands-still) around each close, which we did not test by itself. We left the check as it is.

## What it costs

- Each node has one more process, with about 90 lines at 400 nodes and 145 at 1,000.
- A negative niceness needs root or `LimitNICE`. Lowering the node's own priority would work anywhere, but cannot be undone, and would also rank it below other programs on its machine.
- A seat that outranks its node starves the saving for as long as it computes. With a raid of 100,000 on four cores, relays fell 190 s behind in place of 61, in one run on a crowded machine. So a seat of over 600,000 records keeps the usual priority.
- A courier that hangs holds a refresh up for ten seconds, since its node still answers the polls.

## Not tried

One payload in a steady refresh took 0.8 s between two idle machines, which looks like two lost packets. Linux 6.15 lets a socket lower its least time before resending. On hosts that lose their core for tens of milliseconds that may only add resends.
