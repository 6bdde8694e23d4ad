# One budget of memory

## The problem

On [24 real machines of 8 GB](faster-on-real-machines.md), reissues ran out of memory and nodes stalled. Each user of memory had a cap of its own: 70% for residents and
tables, half for a long pass, and a quarter for each of four queries. A reissue had none. The logs show a reissue and a long pass at work together, beside the residents and a mate's tables.

To see what holds the memory, we ran three live nodes of 83,000 users on five cores of a shared Xeon, for an hour. They had 20 copies with own times, two processes a seat, a result every 150 s, some backlog
and two restarts. Each was told that it had 7.8 GiB, but the kernel did not enforce that.

| On one node | GiB |
|---|---|
| Its own process | 0.8 |
| Its tables, for two horizons | 1.3 |
| A mate's tables | 0.7 |
| The residents: at rest, in a refresh, and in a reissue | 1.0, 1.5 to 2.0, and 2.2 |
| A rehearsal of a mate's seat, with its tables | 2.3 |
| Idle children | 0.4 to 0.9 |

## The options

| Design | Why we did or did not choose it |
|---|---|
| Smaller caps that add up to the whole | Each would be too small nearly always, since the jobs seldom meet. Not built. |
| Each job reserves an estimate, and waits its turn | A job needs a seat on every node, so two could each wait for the other. And estimates were wrong by a factor of two, both ways. Not built. |
| Leave it to the kernel, which already ends the least urgent child | On the real machines, nodes were silent for seconds at the same time. |
| **Measure what is in use, and evict by rank** | An estimate only keeps room ahead. If it is too low, the next look corrects that, half a second later. |

A job waits only for a refresh or a reissue of a higher rank, so there is no circle. A refresh never evicts a reissue, or one that took longer than a period would never finish. One query ranks above
the early work, because that work only saves time, and the query would otherwise never be answered on a small node.

The largest node peaked at 6.9 GiB. One long pass gave way, and was made 30 s later. One rehearsal gave way too. We have no run of the old code under the same load, except that on the real machines, which reached 7.9.

## Wrong guesses

- **We took the second job in the logs for another reissue,** and designed an order among reissues. Only one lead makes them. It was the long pass.
- **Evicting is not free.** At first a mate's tables were made whenever they fitted. The next reissue evicted them, and so they were made again in every period. They now need room for a reissue beside them,
  and idle children go first. A rehearsal did the same, 20 s before each close, and now needs four times a seat's memory.
- **A range's windows are not its records.** After a backlog they also hold the late records of earlier ranges, which must not count in an estimate.

## A pass that is cut short

A search used to void the shared sums as it began, since it changed them in place. The refresh after a cut pass then sent 465 MB in place of 170. The sums lie in blocks that are replaced and never changed, so a search now adds to a
shallow copy, and keeps that only when it finishes. A token's cell is still changed in place, so the seat remembers the change that it owes. If the cut comes after some seats have finished and before others have,
all still count from nothing. We tested this on small teams, and have not timed it on large seats.

Early passes also had the lowest priority, which left them under a seventh of a core beside a reissue and a long pass. They now go ahead of both.

## What held up the event loop

In 9 s around a close, a node's own process took 4 core-seconds. Most was live intake, and about 1.3 s was storing the window, in threads. The longest step on the loop was packing the aliases for the seat's processes,
which took 0.15 s for two. It was done for each process, in one turn of the loop, so it grew with users times cores. For eight processes and 166,000 users that would be 1.2 s, which matches the silence of the eight-core machines.
They are now packed once, and the processes map the result. We have not run those machines again.

Collecting garbage took three or four pauses of 50 ms. Forking and unmapping did not show in the profile. The seats' own profile is flat: no function has over 5%, and the kernel has 9%.

## A small node under the new refresh

The trial that brings a long backlog to three nodes of 512 MiB began to fail once the refresh and the row index were rebuilt. Its largest node had held 332 MiB. These are single runs, on a machine whose other load varied.

| Change | Largest node, or nodes killed for passing the limit |
|---|---|
| None, beside other trials | 437 MiB, but queries were evicted for minutes |
| Evict the one query only by an exact count of memory (73f219b8) | One or two killed. It was taken back. |
| Call no mate for a seat that only looks late beside seats without lanes | 404 to 505 MiB on a quiet machine, and up to 19 killed on a busy one |
| Let the backlog give way to the whole of each refresh | Four to eight killed |
| The same, with no early passes | Six killed |
| The same, with no row index | 465 MiB once, and three to five killed in three more runs |
| No row index, and at most 1/128 of the memory in backlog under way, in place of 24 MiB | 403, 420 and 428 MiB, and none killed |

My first three guesses, which were mates, the throttle and early passes, were not the cause. A trace of allocations showed two things. Making a block held 60 to 90 MiB in the node's process, and its child grew by about 150.
And the requests that waited for their receipts held 200 MiB between them. So at first a node under 1 GiB made no row index, which only avoided the first.
The backlog under way now follows the node's memory, which mends the second. On this node the backlog then takes about 75 s, where it took 46 s before the rebuild. With that bound and the index on, nodes were killed in two of four runs, at up to 597 MiB.

## The row index as a tenant

We measured what a child grows by in making a block, once for each kind of text.

| Messages | Unpacked, MiB | Growth, MiB | 750 bytes a record and 10 a byte |
|---|---|---|---|
| 100,000 of two words | 4 | 107 | 112 |
| 100,000 of eight words | 9 | 163 | 162 |
| 20,000 of a hundred words | 17 | 198 | 184 |
| 10,000 with one word of 2,000 letters | 19 | 90 | 197 |

So the old cap, a twelfth of the memory in unpacked bytes, could take five sixths of any node, and not only of a small one. A block now asks the budget for that estimate, reads no more objects than it has room for,
and is evicted like any job. It ranks before a mate's tables, since those fill whatever is free and would starve it. It asks for 64 MiB more, because intake is no tenant. A block without room is tried again after 30 s.

A profile of the heap, without the index, found at most 167 MiB of live allocations in a process that held 403. Much of the rest was freed memory in holes, which was given back only with under 64 MiB left. It now is with under 256 MiB left.
Of the live part, 30 MiB were objects being read, and 28 were the samples that searches measure clocks by. Those are bounded in records and not in bytes, and we left them so.

With all of this and the index on, the largest node held 396 and 369 MiB in two runs of the trial. Before, without the index, it had held 466 and 419. The machine was busy, and we did not try the changes one by one.
Those two runs ended with four blocks and with none, since this backlog's long texts seldom fit. With 30,000 ordinary messages, a node of 512 MiB indexed every window. We have not timed what giving memory back more often costs.

### The listing that was refused

Messages under aliased names wait until every lane has been read. They were charged ten times their bytes, as if all were decoded and written at once, and that included the look-back, which is never written.
The trial's three periods have 20 MB of text, and we logged listings that asked for 200 of the 256 MiB that they may have. Late objects that overlap in time hold some messages twice, which would take that over the limit. We did not see the refusal again.
A listing is now written a megabyte at a time, and waiting text is charged three times. A test traces a listing's allocations, and holds them under the limit.
