# The refresh on 100 and 400 machines

## The questions

One machine can run 256 nodes, but not at their load, and there no node is slower than another. These questions need separate machines.

1. With small seats on a grid of many rows, where does the time after the close go? Does giving up a silent seat after one second drop live nodes? Do a lost rack and a split
   between zones pass as they do on loopback? A grid of 100 one-core machines, each with its share of Lanternet, is the smallest that has slow hosts in most rows.
2. At Lanternet's size, what is the lag when steady, with a frozen node, with a tenth of the machines lost, with a zone split off, and across three regions? What do quick results,
   a long result and a search cost? That takes 400 one-core machines.
3. Do 996 nodes and their relays start together, carry five million users, and come back from a power cut with every acknowledged message? Does `verify` agree there?
4. Do reissues now fit in the memory of the 24 two-core machines, where [they ran out](faster-on-real-machines.md)?

The scripts were rehearsed on loopback first. The third and fourth questions were never put, for want of time. [Performance](../docs/performance.md#many-small-machines) has the lags.

## 100 machines, at 45294f9a

Each seat recorded when it sent and waited, and I walked back along the payloads that had been waited for. A steady refresh took 2.0 s from the close.

| On the critical path, s | Steady | Three regions | Zone split, last attempt | 400 machines, best refresh |
|---|---|---|---|---|
| Sealing and reading | 0.05 | 0.3 | 2.3 | 1.2 |
| A seat's CPU | 0.6 | 0.5 | 1.2 | 1.9 |
| A seat waiting for its core | 1.0 | 0.4 | 3.8 | 6.9 |
| Payloads on their way | 0.4 | 2.6 | 1.1 | 4.0 |

Giving up a silent seat after a second dropped no live node in the refreshes that I read. The frozen one was given up 1.0 s after it froze. In the split, 5.4 s passed before the attempt that succeeded began, and dealing out a third of the seats sent 1,615 MB.
I guess that mates which keep such seats whole would now be quicker, even at 5,000 users. I began that trial and got no usable figure, so the rule is unchanged.

About 40% of the relays were `behind` in each first result, which I took for a bug. The one relay that I looked at did have about 40 late lines a second after the close, so it seems to be true.

The cluster was left unattended for about an hour, and took 131 core-hours where 45 would have done. The results of that hour were lost with it. One machine was lost meanwhile, and I do not know why.

## 400 machines, at 517dae24

These hosts were much busier, and the run took 207 core-hours. The median seat took 1.1 s for its work, and the slowest three 5.8 to 6.9 s. On the slowest, a plain Python loop took 2.3 s for 0.7 s of CPU.
Three rules that did no harm on 100 machines did harm here.

- **An early pass needs nearly every node.** A node that sheds work refuses it, and that ends the pass for all. A late refresh makes slow nodes shed, so the next refresh has no early work, and is late again. The counts were
  about 1,600 MB in every refresh, where 100 machines suggest 760 with a pass.
- **The slowest machines keep their seats.** The same few were on the critical path each time. One set itself aside for want of CPU, and took its seat again 77 s later. I had argued that seating by pace no longer
  pays. That was wrong for small seats.
- **Live nodes were dropped.** Seven of ten refreshes lost an attempt with no node newly failed. Reissues, which wait two seconds, lost attempts too, so the shorter wait is not the only cause. One refresh lost three attempts of 5 s each to seats that could not read a window which
  another node could.

Release 0.4.0 took 7.9 to 9.1 s on 400 machines on another day, with equal times. I cannot say how much of the difference is the hosts and how much is this release. The next run should put both on the same machines.

## What to do next

1. Let an early pass go on without the seats that refuse it.
2. Give no seat to a node that was several times as slow as the median in the last refresh.
3. Profile a search on many nodes.
