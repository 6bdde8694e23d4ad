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

## Being slow added work

The aim was that overload slows a cluster in proportion, and that it recovers by itself. All runs below were on a machine with a load of 50 to 100 on 32 cores, where one core's
speed changed by about half within minutes. Each is one run, so only large differences mean anything.

`python -m benchmarks.drill starve --nodes 4 --users 40000 --relays 100 --window 30 --horizon 120 --share 0.16 --feeders 1 --before 50 --lasts 600 --after 270` holds four nodes to one core. They use 0.87 of
it for 5,270 sightings a second, and a real-time process then leaves them 0.16 for ten minutes.

| Build | Sightings saved a second, from 100 s into the fault | Where it went |
|---|---|---|
| Before (61fe4173) | About 120, and falling | Late records were saved, and then refused, since their note to the watermarks' crew took over 5 s. |
| Limits that stretch | About 160 | The generator's window had shrunk to one batch. 800 batches of a few dozen lines had been made up already, and each took a round trip of seconds. |
| Also, an answer is slow only after 8 s | About 270 | The same |
| Also, a batch is made up when its turn comes | 2,100 over the whole fault | The core |

The first three were stopped after about three minutes of the fault. The last ran to its end, and was offered 2.5 times what it carried.

| | Before the fault | During it | After it |
|---|---|---|---|
| Lag, s | 6.4 and 6.9 | 20 to 163, for nine results | 8.1 after 18 s, then 6.3 to 11.9 beside the reissues |
| The relays were behind by | | Up to 670 s | Under 5 s after about 45 s |

No node was listed as down, and no version failed. All 16 ranges that the fault touched came to 100.00% of their messages, and the last matched a central run. That last reissue came 322 s
after the fault, when the drill allowed 270, so it exited with 1. The four last results of the fault were empty, and their lag says little: a generator that falls behind still sends its oldest lines first.

With 0.3 of the core, both builds carried the whole load once they shed work, and about half of it until then. So shedding now begins after half a period, and not a whole one. The relays were then 26 s behind at most, against 38 s.

### The changes

Only the generator's was measured by itself. The rest were made together, each for a cause that a log or a profile had shown.

| What slowness added | What happens now |
|---|---|
| Fixed limits gave up on a note of late records, fetched an object from a second holder after 0.5 s, and had a mate seal a window again after 8 s. | They grow with the lateness of the node's own loop, up to six times. The loop is timed all the time, and not only once a result is late. |
| A call to etcd failed after 3 s, and was sent to a second member after 1.5 s. | Both go by the recent answers, up to 15 s. |
| A save of 4 s called a roll, though all were as slow. | It must also take three times the usual. |
| Nodes set themselves aside for "a slow link" or "lost packets", and their seats went to mates with cold tables. | A node whose loop is 50 ms late does not judge its link. |
| The lead polled every 0.15 s, and stand-ins asked it 5 times a second. | While shedding, it polls once a second, and they ask a quarter as often. |
| Sampling memory took 3% of the trial's core, mostly for making `psutil` objects. | It reads `/proc` directly. |
| Sealed batches were dropped only after a pass of repair, which took minutes. A second disk filled up in `short-of-cpu`. | That is a duty of its own. |
| Repair packed every lane before it fetched anything. The same 417 copies were missing for 90 s. | It fetches between lanes. |
| In each dip of the lag, queries and listings were let in, ran for up to a minute, and took the lag from 2 s back to 15 s. Ranges that had been passed over waited behind them, and behind reviews. | While CPU is short, such ranges go before both. |

| Trial | Before | After |
|---|---|---|
| `short-of-cpu`, with 40% of its core taken | After 60 s, acknowledgements passed the client's 15 s, and then none came. The profiler was on. | They took 7 to 13 s for the five minutes that it ran, and a result came about every 40 s. |
| `short-of-cpu` | Never healthy in 120 s | Healthy after 114 s, but not settled in time. In a second run, on a slower core, it was never healthy. |
| `overload`, with its clients on the same one core | The overload lasted 95 s, and the cluster was not healthy 120 s later. The profiler was on. | It lasted 41 s, and the cluster was healthy 3 s later. |
| `overload`, on three cores | 121 s, with its check | 121 s |

`overload` feeds on itself. It lasts for three results, and each second of it adds a thousand messages to reissue, read back, audit and check. That is the likely reason why it once took 554 s on a loaded machine.

### What lost, or was not built

- **Convoys in place of the gap while shedding.** I hoped for acknowledgements under a second, which would have stopped the trial's clients from sending each batch three times. They took 4 to 5 s, with 344 appends a second against 104.
- **A second congestion window inside the generator.** Batches that a node puts off would have held its places, and live lines with them. It now asks the client's own window.
- **Ending the queries that are under way when shedding begins.** A query that itself makes the refresh late would never finish.
- **Stopping the indexes whenever the loop is late.** On a machine that is always busy, that is a throttle which never lifts.
- **A thief that turns every 4 ms.** With a fifth of the core, the nodes' turns were 0.8 ms and all their caches cold, so it took far more than it said. The drill's turns every 20 ms.

### What stands in the way

`short-of-cpu` keeps its excuse. Under traffic the nodes take 61% of its core, etcd and its supervisors 24%, the clients 9% and the children 8%. Within the nodes, requests with records take 12 points, and nothing else over 7.
After the traffic, its polls alone fill the core, and the read-back needs a query of each of 30 periods at 5 to 10 s each. Holding at 60% of its limit needs the cost of everything to fall by about half.

The SQLite ledger still has a fixed limit of 3 s, which failed one refresh as the starving began. During lasting overload a refresh shares the core with the backlog for four fifths of each period, which is why its lag reached 163 s.
