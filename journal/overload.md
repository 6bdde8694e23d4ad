# A saturated cluster fell to a crawl

## The problem

The first full-load rehearsal on real machines had ten one-core nodes, each with 40 relays sending 15 minutes of
backlog as fast as it would go. It should have taken a minute. After three, one machine's relays had got 1.3M sightings
through, batches were waiting 180 s, and even `/v1/status` got no answer. No node had died, and the logs were nearly empty.

It had never shown on 32 cores, where a node does not share its core with its own relays and its TLS.

## The cause

A paused node accepts connections and never answers, so the client asks `/healthz` when a request is slow, and moves
on after a second of silence. A node with 64 MiB of bodies waiting parsed a 1 MiB slice of every one in each turn of its
loop. A probe on a new TLS connection needs several turns. So live nodes failed the probe, clients dropped batches that
were half done and sent them to the next node, and that node fell behind in turn. Each request started again at one
second of patience, so nothing was learned.

We had put `sleep(0)` between slices for exactly this reason. It bounds one request's share of a turn, not the turn.

## The fix

- A node parses one slice in each turn of its loop, over all requests.
- A client keeps one probe for each node, and lets it finish after the request has moved on. Its patience is four times
  the slowest recent answer from any node, and decays back to a second. It counts its own naps, since it may be the
  starved one.

The same load then ran at 40,000 to 50,000 sightings a second a machine, with no request abandoned in the two clients
that we looked at. The longest wait was 33 s, all of it queueing behind the backlog. We made both changes at once, so we
do not know whether either would do alone.

## Queries against the refresh

The fault runs found a second overload. On two cores, with a query a second, the refresh fell 70 s behind and kept
falling, since it had the same share of the core as each query. Refusing queries during a refresh would not stop those
already running. So a query's seats stand still, at their next sum, while a period's first result is being made. With a
whole test cluster on one core, the longest refresh went from 12.8 s to 3.4 s.

## etcd after a restart of every node

We stopped all 319 nodes for four minutes, with their relays still sending, and started them together. Ninety seconds
later nothing had been sealed. Two etcd members that we looked at had no idle CPU and about 4,500 connections each.

A ledger read asked another member every half second, opened a connection for each try, and closed it at the 3 s
time-out. So once etcd was slow, nearly every call cost it a TLS handshake, which kept it slow. A burst on loopback had
taken 0.19 s at 400 nodes and told us nothing, because it never reached the time-out.

Now a node has at most three calls out to each member, and asks each member once for a read. A call that has been sent
keeps its connection for 15 s after its caller gives up. Nodes that lose a race for the calendar also back off. With that
build, all 319 were killed at once under a larger backlog, and 40 s later they were all up and saving.

## Patience learned from a pause

A paused node answers the waiting probe when it wakes, and the client took that for a slow cluster. An independent check
paused one node after another among 52, every 16 s. The paused node's own relay waited 3.8 s the first time, and then 5.4
to 7.1 s in nine of ten, against a target of 5 s. We had suspected the hubs, but with patience fixed at a second the same
pauses cost 2.7 to 3.9 s. With the second largest of the nodes' patiences they cost 3.3 to 4.55 s. The client now takes that,
or the node's own if it is larger, so that a busy relay still learns to wait for its one busy node.

## A core that is too slow

The `short-of-cpu` scenario puts five nodes, etcd and the clients on one core. It had always passed, and then failed on a
machine about 1.6 times slower than usual: acknowledgements took 116 s and rising. A healthy run already used nine tenths
of the core. The fault was not that it ran short, but that it never came back.

Busy loops beside it were a poor model, since the scheduler favours whoever sleeps. A real-time process that takes a fixed
share of every 4 ms reproduced it at will. The profile was flat: HTTP 22%, the etcd client 15%, calls between nodes 35%.
What we found were loops that each made a slow cluster slower:

| Loop | Fix |
|---|---|
| One slice a turn, the fix above, also let only one *small* request through in two turns. So convoys shrank just when they should grow. | A turn has an allowance, which small bodies share. |
| Once an acknowledgement takes a second, clients send to up to three nodes. | Longer gaps between convoys while shedding, so that copies cost little |
| A save that took longer than a window always found its next window closed. | It aims at the slot in which it expects to end. |
| A refresh needs half a second of CPU but about 150 steps in a row. Each queued behind the queries, so it took 8 to 14 s. | Queries are refused while it is late. |
| A node with a full disk fetched all that it lacked in every pass, and its mates reread every seal. | One failed write ends the fetching for that pass. |

With 35% of the core taken, for 120 s, five or six runs each:

| Build | Median acknowledgement, s | Worst lag, s |
|---|---|---|
| Before | 9.8 to 19.6 | 61 to 75 |
| All the fixes (a2d25b5) | 2.6 to 4.8 | 11 to 18 |
| Without shedding | 8.3 to 10.8 | 63 to 78 |
| Without aiming ahead | 2.9 to 5.6 | 15 to 34 |
| Without the allowance | 2.5 to 4.8 | 14 to 24 |

Shedding is nearly all of it. These lost, and none was committed:

- **A gap in proportion to the loop's lateness**, at 8 to 30 times. It settles where the core is still saturated, and it
  would slow a healthy busy cluster's acknowledgements.
- **Queries that stand still or rest between steps.** It still failed at 30%.
- **Three threads for the disk**, and **an etcd hedge that adapts**. No gain.
- **Other gaps.** 0.4 s was too short, and 1 and 2 s were no better than 0.75.

### What the first fix got wrong

A review and longer runs found four faults in a2d25b5.

- Its allowance counted bytes, so a megabyte of two-byte lines held a node for 3.5 s. It now counts lines too.
- It aimed one slot ahead, then three, so a record could lie three slots past its acknowledgement. The promises' checker
  allows one. We kept the checker, and the save now waits until that holds.
- Shedding lasted as long as the CPU was short, and stopped all scrubbing. It now ends five minutes after the last late
  refresh, and only spaces the audits out.
- Repair fetched one copy at a time. With 202 to fetch, it had not finished a pass in two minutes. It now takes eight.

Queries were also let in whenever the lag dipped, and then ran for up to a minute. I had tried holding the refusal for 10 s
and dropped it, because the worst lag did not move. That was the wrong measure: the hold is what lets a backlog drain.

The whole scenario, old and new in turn on the same cores of a busy machine:

| Share of the core taken | Before (452773c) | a2d25b5 | After (e55e134) |
|---|---|---|---|
| 20% | 11 of 15 passed; lag 2 to 145 s | | 15 of 15; lag 3 to 13 s |
| 30% and 40% | 0 of 3 | | 3 of 3; lag 8 to 10 s |
| 50% | 0 of 2 | | 2 of 2; lag 12 and 16 s |
| 55% | 0 of 5 | 0 of 5 | 3 of 4; lag 21 to 30 s |
| 60% | 0 of 2 | | 0 of 2 |

The share that a build bears depends on what else the machine is doing. When it was quieter, the old build passed at 55%,
and with shorter lags than a2d25b5. Past its limit the new build stays within about a minute of the clock, but cannot finish the
scenario's reissues in time.

Shedding does nothing for a cluster whose convoys are already full. With a million sightings a second on 24 nodes and a 60 s
range, forcing it on gave lags of 8.0 s, and 15.0 s with an owner killed, against 7.5 and 10.5 s. That is one run of each.

## The order of reissues

Status was taught to name an earlier range that has no result. At once `short-of-cpu` stopped becoming healthy, which showed that such a range could wait for over
100 s. Trials that lose a third of the nodes failed too on a loaded machine, with the same windows missing two minutes after the nodes were back. We suspected the
background duties. A log of the queue at each write of the head showed that its order was at fault.

A result that takes over copies, or changes the table of clocks, queues the ranges that it may have unsettled. They went to the front. So each refresh put its
neighbour ahead of ranges with no version or with gaps, and no reissue ever seemed to have been cut short. Each change of the table put all later ranges ahead of the earlier ones, which then changed it again.

| Change | `third-lost` on two cores: from the nodes' return until healthy |
|---|---|
| None (in the full suite, not on two cores) | Over 120 s |
| Unsettled ranges go last | 98 s, for 12 ranges |
| Also, while CPU is short: a reissue stands still for at most a tenth of a period, and no review comes between the reissues of gaps | 60 s, for 10 ranges |

Each is one run, on a machine with three to five times as much work as cores. The last two changes were not measured apart. In the run before them, reviews took about 20 s
of the 98, and two reissues each took 14 s, mostly standing still.

`short-of-cpu` itself has no margin. Under traffic the nodes take 60% of its core, their children 13 to 18%, etcd 16 to 18% and the clients 7%, and the nodes' profile is flat.
Its audits then get only what the polls leave over. So it keeps its excuse.

## Senders need a window too

Four one-core machines were offered 25 times their usual load, by 9,600 relays with up to eight batches under way each. The nodes had
bounded queues and refused the rest with 503. They still collapsed: two of the four were listed as down, calls to etcd timed out, and the
first result came after 145 s. A profile of a node had parsing at 1% of its samples. The rest was TLS handshakes, reading
bodies that were then refused, and writing refusals. A refusal costs nearly what saving does, because the bytes have already crossed
the network, and a client that gives up on a slow node adds a handshake. The same storm stalled a whole day's backlog at 3% for a
quarter of an hour.

| Option | Result |
|---|---|
| A longer `Retry-After` | Not built. With 3,200 batches of 1 MB, ten seconds would still waste 320 MB/s. |
| `Expect: 100-continue`, so that a body is sent only in its turn | Not built. It hides the times by which a node tells backlog from live records. |
| Accepting connections slowly | Not built. Peers share the port, and would queue behind the flood. |
| A congestion window in each sender | **Chosen.** It halves at an answer slower than 4 s or at a second failure, and doubles in each good round. |

With the window alone, the same flood gave a result in every period, after 27 to 56 s, and no node was listed as down. A first failure does not
count, or the loss of one node would hold back live records. A sender that is not ours and never slows down can still do what the first run did.
