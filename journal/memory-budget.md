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
