# Routing: two hops on a grid, or straight to the owner

A relay's batch holds users of nearly every lane, so each node has something for every other, several times a second.
Sent directly, that is a call to each of 399 peers for about three records. On a grid it is 19 calls along the row and
19 down the column, but each record travels twice. We had estimated 13% of a core for direct sends at 400
nodes and 4% for the grid, from a cost of about 25 us a call.

That cost was the first wrong guess. In a running node, with cold caches on a busy machine, a call cost about 600 us.
So both sides were measured on real clusters. The grid now carries only large convoys: small ones go through
[hubs](hubs.md), which came after the figures here.

## What was built

Direct routing is at f93da78, and the grid that it was measured against at 0717b1a. Direct has one convoy fewer on a
record's way, so its entering convoy gathers for twice as long, which gives about the same acknowledgement time.

`python -m benchmarks.ingest --nodes N --rate R`: the generator's uneven traffic from 400 relays, three copies on disk,
no sealing and no refresh. One quiet 32-core AMD EPYC machine, three runs of each side in turn, 7 s each after a
warm-up. Ranges cover the three runs. Messages and bytes are those that the median node received from its peers.

| Nodes | Sightings/s a node | Route | Sightings a core-second | Messages/s | kB/s | 99% acknowledged, s |
|---|---|---|---|---|---|---|
| 25 | 2,500 | grid | 18,100 to 22,900 | 155 | 408 to 433 | 0.39 to 0.40 |
| | | **direct** | 22,800 to 26,000 | 218 | 263 to 276 | 0.36 to 0.39 |
| 25 | 30,000 | grid | 105,500 to 109,600 | 155 | 4,971 to 5,025 | 0.41 to 0.42 |
| | | **direct** | 118,500 to 118,900 | 219 | 3,058 to 3,182 | 0.41 to 0.42 |
| 64 | 2,500 | **grid** | 32,900 to 34,400 | 128 | 451 to 459 | 0.77 to 0.78 |
| | | direct | 27,800 to 32,400 | 265 | 262 to 277 | 0.79 |
| 144 | 2,500 | **grid** | 24,600 to 28,300 | 191 | 466 to 493 | 0.76 to 0.80 |
| | | direct | 16,700 to 17,600 | 584 | 268 to 275 | 0.82 to 0.95 |
| 400, slowed | 500 | **grid** | 16,300 to 18,100 | 54 | 99 to 103 | 2.6 to 2.7 |
| | | direct | never caught up | | | |

The 25-node grid costs more than the 64-node one because its convoys are 128 ms apart and not 250, and because each node
takes the requests of 16 relays and not 6. On the grid the busiest node never received over 1.3 times the median's bytes.

400 nodes at full rate do not fit in 32 cores, so that row is slowed five times: a fifth of the rate, with relays'
batches and convoys five times as far apart. Probes and timers were not slowed, so it overstates the cost of a sighting.
The grid kept up on 0.031 core a node. Direct routing used all 32 cores in all three runs, and after 100 s its relays
were still being refused. It needs 160,000 links where the grid needs 15,000. I did not separate the cost of opening
them from that of using them, so this does not show that 400 machines could not do it. A rate of 30,000 a node was run
only at 25 nodes, which with their relays is about what the machine holds.

## The choice

The grid stays. Direct routing wins by about a tenth at 25 nodes, and always moves about 40% fewer bytes. It loses from
64 nodes on, and at 144 it costs 1.6 times the CPU. Up to 16 nodes the grid is one row, which is direct routing. Raising
that limit for ingest alone would save about a hundredth of a core a node, and need a second grid beside the analysis's.

## Calls are the cost, so the gap between convoys is the lever

At 25 nodes, twelve times the traffic took a node from 0.12 to 0.28 core. A sighting therefore costs about 6 us, and at
2,500 a second most of the CPU goes on calls, requests and commits, whatever they carry. A node's profile is flat: the
event loop itself has 38% of the samples, the appends' thread 13%, and no other line over 2%. I found nothing cheap to
cut there. Sending less often is what works:

| Nodes | Gap | Messages/s | Cores a node | Sightings a core-second | Acknowledged: half, 99% |
|---|---|---|---|---|---|
| 36 (one run, busy machine) | 60 ms | 454 | 0.28 | 9,100 | 0.13 s, 0.5 s |
| | 200 ms | 120 | 0.12 | 20,600 | 0.52 s, 1.1 s |
| 144 (three runs) | 250 ms | 191 | 0.093 to 0.100 | 24,600 to 28,300 | 0.56 to 0.64 s, 0.8 s |
| | 400 ms | 116 to 123 | 0.067 to 0.077 | 34,000 to 38,300 | 1.1 s, 1.3 s |

Fewer, busier nodes are cheaper still: 8 nodes at 25,000 a second each reached 64,000 a core-second on the busy machine,
and 25 nodes at 30,000 passed 105,000 on the quiet one.

The 400 ms gap looked like a free quarter of the CPU, and I nearly took it. Then I ran it with sealing and refreshes:
`python -m benchmarks.refresh --nodes 64 --window 12 --horizon 24 --refreshes 2 --no-verify`, three runs of each in turn.
The slowest acknowledgement went from 1.5 to 1.7 s up to 2.4 to 2.5 s, past the target of 2 s. That benchmark's bound on
the 99th percentile was the same figure. So the longest gap stays at 250 ms. One run on each side held just under 99% of
its 24 seconds' messages (98.97% and 98.82%). That was the generator's netsplits, as I found later: each strands about 1% of
users for 20 to 80 s, and the generator predicts 98.78% to 98.97% for two splits at that hour. Over a day its lowest share
is 98.6% for a 60 s range, and 99.91% for 900 s.
