# When to count: as each window seals, or at the period's end

Before the analysis can start, a lane's sealed windows must be fetched, unpacked, split into keywords and hashed into
tables. That is the part of counting which one window decides alone. The rest cannot be done early: a late alias or
record changes whose row a message is in, and the screen's levels are those of the whole range.

Five of a period's six windows seal minutes before its end. `Tables.keep_ready` makes each one's table then, on the
first node of the lane's crew. The other way, at 1d7ef21, has no such duty, and makes tables when a refresh asks.

`python -m benchmarks.stragglers --trials none`, at 31b22f7: 25 nodes pinned to a core each on a quiet AMD EPYC machine, 5,000
users a node, 2.8 million messages, on a replay clock. Three runs of each in turn, all shown, all with the same answer.

| Tables are made | Close to result, s | Sealing and reading on the lead, s | Largest node's peak, MiB |
|---|---|---|---|
| **As each window seals** (fd35deb) | 2.65, 2.67, 3.60 | 0.20, 0.22, 0.26 | 689 to 768 |
| At the period's end | 3.12, 3.13, 3.29 | 0.63, 0.65, 0.66 | 733 to 767 |

The 3.60 was the first run on a fresh machine. Six more runs of the same period, with tables made early and other
handling of faults, took 2.63 to 2.94 s.

## The choice

Count as each window seals. It takes about 0.45 s, a seventh, off the lag, for the same work done sooner and about a
dozen lines. The peak of memory is no higher, since the tables exist during the refresh either way. The gain is smaller
than I expected: keywords cost only about 5 us a message once copies are dropped. It should grow with the users on a
node, and not with the number of nodes.

Only one of a crew's three nodes keeps the tables. A mate that takes a dead node's seat starts cold, and a refresh with
a node killed at the close took 3.4 to 3.8 s (see [slow workers](slow-workers.md)). Keeping all three warm would triple
the CPU and memory of tables in every period, to save at most those 0.45 s in the rare one with a fault. It was not built.
