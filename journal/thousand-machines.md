# From 319 machines to 400 and 1,000

## The problem

On 319 one-core machines the worst lag was 19.1 s, against 15. A node used 0.14 core, and 400 nodes did not fit in one
machine's memory, so nothing could be rehearsed at full size.

## Where we looked

A run of 400 seats with a clock for each step put the modelled path at 6.0 s: 2.0 for the index and screen, 2.7 for
Tucker3, and most of the rest for confirming. I expected Tucker3 to be the place to win, since it is nearly all waiting.
It was not: [four trees](sums.md#four-trees) won in the model and lost on real processes. What paid was using less CPU,
because every sum waits for the machine that has least to spare.

| Change | Effect |
|---|---|
| [Hubs](hubs.md) for ingest | A third of the CPU at 196 nodes |
| [Fewer rounds in the screen](screen-speed.md) | 0.6 to 0.74 of its path, and a third of its memory |
| [A cheaper close](hubs.md#the-close-of-a-slot) | No copy of a window that the sealer already has |

I feared that a hub's half second of work would stall each sum, since some 20 machines are hubs at any moment. We did not
run the real machines without hubs, so that cost is unknown. It is smaller than the gains.

| Real machines | 319, before | 400, after |
|---|---|---|
| Users a node | 6,270 | 5,000 |
| Lag with no fault, s | 14.4 to 19.1 | 11.6 to 13.4 |
| Sealing, reading and aliases | 1.3 to 3.2 | 1.1 to 1.3 |
| Coverage, index, screen and scaling | 4.4 to 7.3 | 2.9 to 3.5 |
| Tucker3 | 3.1 to 3.7 | 3.0 to 4.2 |
| Median node's cores | 0.14 | 0.075 |

The two runs had other machines and seeds, and each node has a fifth less to do among 400. So not all of this is the code.

## What the path is made of

The 400 nodes also noted when each payload was sent and received, in a few lines that are not in the repository. Walking
back from the root through one refresh of 37 million messages gave 385 hops in 8.2 s:

| On the critical path | Seconds |
|---|---|
| A seat computing | 1.95 |
| A seat waiting for its own machine's core | 1.9 |
| Payloads in flight, with the receiver's wake-up | 4.3, of which 2.2 in Tucker3 |

The median machine was idle for 70% of the refresh. What is left is depth, not work.

## A thousand machines

Lag was 21.5 and 22.9 s, where 1.5 times the worst at 400 is 20.1. Bytes for each node did not grow. The phases that are
mostly hops did:

| Seconds | 400 | 1,000 |
|---|---|---|
| Sealing, reading and aliases | 1.1 to 1.3 | 4.0, 5.9 |
| Coverage, index, screen and scaling | 2.9 to 3.5 | 5.1, 6.1 |
| Tucker3 | 3.0 to 4.2 | 6.1, 5.0 |
| Confirming and describing | 1.7 to 2.1 | 3.6, 3.2 |

A line of 32 seats needs three levels at a fan-in of 4, where 20 need two, so the tree is half as deep again. Aliases
grew most. Their bytes rose sevenfold for 2.5 times the users, and each link of a chain costs two exchanges and a tree
sum; I did not count the rounds. Next I would try a fan-in of 6 for wide grids, and let an exchange carry the flag that
ends the walk. Neither is built, because there was no budget left to measure them.

The first refresh took 46.8 s. Twenty seconds into it, healthy nodes found a link silent 34 times within three seconds,
many from both ends at once. I take that for the tunnels, but did not prove it. Each silent link ends an attempt and blames
a node, so the fifth and last attempt gave the result. The answer was whole. Resending lost payloads might have saved most
of the 24 s.

The run had a flaw of my making. With 400 relays for 5,000,000 users, a hot relay has 2.5 times Lanternet's load, and up to
seven of them never finished their first backlog. Their late copies also set off more reissues.

## Four hundred nodes on one machine

They now fit, in 80 GB, and carry the full load on 15 cores between refreshes. A refresh then saturates the 32 cores, and
takes 34 to 39 s. It was a good rehearsal for the answers, memory and bytes, which real machines repeated, and no guide
to lag.
