# Hubs: a few calls a convoy, however wide the grid

## The problem

On 319 one-core machines, a node that took 2,500 sightings a second used 0.14 core. That is 18,300 sightings a
core-second, against a target of 40,000, and most of it was ingest. Sixteen busy nodes manage 140,000, so the records
were not the cost. On the [grid](routing.md), every convoy is a call to each node of a row, and then of a column. At 196
nodes a node received 185 calls and replies a second, and its machine sent 380 packets for it.

## The options

| Option | Outcome |
|---|---|
| Longer gaps | Already tried: a quarter less CPU, and acknowledgements past 2 s. |
| Three or four hops | Not built. For the same delay, a convoy at 400 nodes costs about three quarters of the calls, by arithmetic. |
| Cheaper calls | Not built. The profile is flat. |
| Fewer probes and timers | Not built. An idle node with TLS uses 0.004 core. It makes 4 probes a second, and 0.5 calls to etcd. |
| **Hubs** | Built. A third of the CPU, and a ninth of the calls. |

A node gives its whole convoy to one node of its row, the hub. All hubs are in one column. They exchange what they have,
drop copies, and deliver along their own rows. That is three hops, but one call a node for each, at any size. The columns
take turns, half a second each, so no node is a collector and bytes stay even. Only the grid's own links are used.

Nothing new is trusted. A hub acknowledges nothing itself. If it is away, silent or full, the sender takes the old route.

## Results

`python -m benchmarks.ingest --nodes N --relays N --tls`, with 2,500 sightings a second for each node, on a 32-core AMD
EPYC machine. Figures are the median node's. Hubs came in at da13ed6.

| Nodes | Route | Cores | Sightings a core-second | Messages/s | Packets/s | kB/s | 99% acknowledged, s |
|---|---|---|---|---|---|---|---|
| 196, three runs in turn | grid | 0.090 to 0.098 | 25,900 to 28,500 | 185 | 377 to 382 | 506 to 524 | 0.54 to 0.61 |
| | **hubs** | 0.034 to 0.035 | 73,200 to 75,000 | 20 | 91 | 563 to 571 | 0.73 to 0.76 |
| 25, one run, 400 relays | grid | 0.113 | 22,900 | 156 | 427 | 431 | 0.37 |
| | **hubs** | 0.070 | 36,700 | 40 | 255 | 459 | 0.43 |
| The same at 30,000 a second | grid | 0.253 | 117,700 | 155 | 588 | 4,901 | 0.40 |
| | **hubs** | 0.239 | 125,700 | 75 | 490 | 5,434 | 0.60 |
| 400 at 1,000 a second, no TLS, one run | **hubs** | 0.027 | 38,300 | 20 | 88 | 214 | 0.79 |

A node receives 19 or 20 messages a second at 64, 100, 196 and 400 nodes. Nothing was run at 1,000. There the calls should
be the same, and a hub's turn should bring 40,000 records where at 400 it brings 25,000.

With sealing and refreshes (`python -m benchmarks.refresh --nodes 100 --window 12 --horizon 12 --refreshes 2`, two runs of
each in turn), the median node went from 0.129 and 0.103 core to 0.093 and 0.065. Lag went from 3.9 to 5.2 s, to 3.8 to
4.1 s. Every result with hubs held 100.00% of its messages. The slowest acknowledgement was 1.66 and 1.58 s before, and
2.00 and 1.48 s after. Hubs add about 0.2 s, and that is the price.

**There is no figure for 400 nodes at the full rate.** They do not start cleanly on 32 cores. With TLS, neither route
ever caught up. With hubs, the logs showed why: handshakes timed out on the saturated machine, and were begun again, over
70,000 times. Without TLS, one run with hubs used 0.058 core a node while it was up to 8.5 s behind. Another took a minute to
clear its first backlog, and was stopped before it gave figures. A backlog travels in large convoys, which take the old route
at its old cost.

## What went wrong on the way

- **One node off the beat costs everyone.** At first a convoy skipped the hub above 20 kB for each node of its row. At 64
  nodes, hot relays passed that. Each of their convoys reaches every owner, out of step, and makes it sync again. A node used
  0.057 core and synced 19 times a second. With a flat limit of 500 kB it used 0.038, and synced 5 times.
- **Idle links hide a pause.** On the grid every link is busy, so all nodes find a silent one within the same 2 s. Each
  new hub had to find it out afresh. The paused node's own relay takes 2 to 3 s to move on, then waited as long again, and
  one acknowledgement took 4.96 s. Now a hub sounds its links 2 s before its turn ends, and its row sounds the hub. That
  costs 13 packets a second, and no CPU that I could measure. Nodes that are away are also tried last.
- **A lone sender has nobody to wait for.** A hub holds its first convoy back only if its recent convoys had company.

Seven pauses and one kill, at 52 nodes with a relay each, gave these slowest acknowledgements:

| | Grid | Hubs |
|---|---|---|
| A pause: that node's own relay | 2.7 to 3.7 s | 2.9 to 3.9 s |
| A pause: the other relays | 2.6 to 2.8 s | 2.5 to 2.9 s |
| A kill | 0.8 s | 1.1 s |

Those runs used a new client for each pause. With one client and a pause every 16 s, the four took 3.9, 3.3, 4.5 and 5.35 s.
A client grows more patient after a late answer ([overload](overload.md)), which may explain the last two. I did not run
that on the grid.

## The close of a slot

I traced each step on 12 nodes, with windows of 23,000 messages as at full size. From the close to a ready table took
about 190 ms, nearly all CPU: 17 ms to fence, 65 to pack, 27 to store, 57 for the table, and 10 with the ledger. So I
looked for what grows with the cluster, or costs more on a real network, and changed three things.

- Both mates sent the sealer their whole copy, 2.3 MB each, though it nearly always had the same. It now reads its own
  first, and names its batches by SHA-256.
- Every owner asked the ledger for a seal that could hardly be there yet. It now skips that on its first try. The
  compare-and-swap still decides.
- Repair woke 2 s after any change to the calendar. A slot opens 2 s before the last one closes, so every node scanned the
  ledger for three lanes just as sealing began. I found this only in a trace of 100 nodes. Openings no longer wake it.

That takes a node's ledger calls at a close from about six to two. I did not measure what these changes save in seconds,
since loopback hides most of it. Packing is half sorting, and I left it.
