# Sums on a star of reducers

## The problem

In release 0.6.0 every seat was also a corner and an owner of keys. A refresh had 58 hops, and each waited for the slowest of 400 machines. On real ones,
three hosts held half of the critical path ([where the time goes](where-the-time-goes.md)). Three things kept us from moving work off such hosts.

- The grid gave a part in every hop to every seat.
- Owners kept standing sums from one pass to the next, so a seat could not be run anywhere else without all seats counting again. On 400 machines no early pass ever ended, so those sums never helped.
- `AllReduce` sent its arrays unpacked to 38 peers, which was 930 MB of a refresh.

## What a payload costs

We measured this first, since an earlier model had misled us on it. Between 400 one-core machines, a bare TLS payload costs each end **0.4 ms, and 8 ms for each MB**. Two thirds of that
is the kernel and the hosts' tunnel. One reducer that hears from all 400 and answers takes 0.17 to 0.2 s, however small the payloads are.

`python -m benchmarks.mail` gives what our own code adds. These are µs for both ends together, in three runs on a busy Xeon.

| Payload | Bare TLS | Through the mail |
|---|---|---|
| 1 kB | 14, 18, 21 | 38, 57, 75 |
| 100 kB | 201, 211, 262 | 410, 478, 574 |

That is about 20 µs an end for a small payload, and 130 µs for a large one. It leaves out the write by which a node and its child wake each other, of which there is now about one a step.

## The design

The reducers stand in equal rows, and every other seat belongs to a row (`collectives/star.py`). If all seats reduce, this is the old grid without borrowed corners, which is what
a long pass wants, since its sums are too large for a few nodes. With one column, it is a plain star, which is what a small cluster wants. So one mechanism serves every size.

- A keyed sum is merged in the sender's row and then along each column. It goes straight to the owners only when that gives 10,000 keys a payload.
- Exchanges, agreements and the tree use only the first column. An exchange takes three hops in place of two, but 1,000 payloads in place of 15,000, and has 14 nodes in its middle.
- `AllReduce` goes packed to one owner, and the whole comes back unopened.
- An owner keeps nothing. It finds each asker's notices by walking the keys that the asker sent, which replaced the holdings by topic.

## The numbers

`python -m benchmarks.growth --seats 400 --reducers 0 200 100 --direct-from 10000 3000` ran the real analysis of 45 million messages on a quiet EPYC, at commit a5d039cf.
The network is a model at the measured cost of a payload, and no machine is slow. Each line is one run. Two runs of one shape differed by up to 0.1 s. All gave the same 35 groups.

| Shape | Path, s | MB | Payloads | Core-seconds | Hops |
|---|---|---|---|---|---|
| Release 0.6.0's grid, with no early pass | 1.97 | 2,519 | | | 58 |
| 400 reducers | 1.94, 1.95 | 1,577 | 297,000 | 483, 491 | 58 |
| **196 reducers** | 2.03, 2.13 | 1,500 | 180,000 | 358, 377 | 65 |
| 100 reducers | 2.57 | 1,444 | 124,000 | 319 | 65 |
| 100 reducers, with the cells sent straight | 2.52 | 1,247 | 194,000 | 347 | 63 |

The fall from 2,519 to 1,577 MB is all `AllReduce`'s. The star itself gains no time on calm machines. It buys the freedom to leave slow ones out, and a quarter less CPU.
We took half of the seats, which costs 0.1 s of path. A quarter would cost 0.6 s.

The shorter way for exchanges came after these runs, and we did not time it by itself.

### What the standing sums were worth

`python -m benchmarks.close --nodes 3 --copies 3` ran the commits before and after the star in turn, three times each, with early passes. The machine was noisy.

| Users a node | Lag before, s | After | The screen before, s | After | MiB before and after |
|---|---|---|---|---|---|
| 5,000 | 1.78, 1.97, 2.37 | 1.73, 1.76, 2.14 | 0.25 to 0.43 | 0.28 to 0.30 | 7, 8 |
| 50,000 | 4.99, 5.30, 6.37 | 4.97, 7.40, 8.23 | 0.78, 0.93, 1.27 | 1.33, 1.62, 1.92 | 16, 28 |

So small seats lose nothing, and a seat of a million messages loses about 0.6 s in the screen, since it now sorts and sends all of its cells after the close.
The two worst lags were also slower in phases that did not change. We paid that for seats that can be run anywhere, and for 20% less CPU before the close.

## The roofline

At 400 lanes the counts are 670 MB if each travels once, which is 11 core-seconds of network for both ends. The fewest payloads that reach every lane in 15 rounds are 12,000, or 10 core-seconds.
With about 60 core-seconds of computing, that is 80 core-seconds, and 0.2 s if it were spread perfectly. A lane's own work of about 0.35 s cannot be spread, and 15 round trips
through a tree cost about 0.5 s, so the path cannot be much under 1 s.

A reducer's merging is not the bottleneck that we expected. For 2.1 million keys of cells from 40 lanes, it takes 28 ms to open them, 43 ms to merge, 18 ms to pass them on,
26 ms to judge, and 9 ms to deal the notices out. The 5 MB that it took in cost about 40 ms on the real network.

## What lost

| Design | Why |
|---|---|
| A plain star of 40 reducers, as prototyped | Each reducer would spend 0.3 s a round on 800 payloads, and the prototype's cells took 1.9 s on the busiest. Links from every node to each take 5 s to dial. |
| Sending each count once, straight to its owner | It saves 200 MB and two hops, but costs 70,000 payloads. The path was the same, so it is used only for large seats. |
| Payloads from process to process | By the table above it could save a twentieth of a small payload's real cost, and a fifth of a large one's. Each child would need its own TLS links, revocation and detours. It was not built. It would also pass a busy node's event loop, and we have not measured that wait. |
| A tree of losers, or a sort, for the reducer's merge | They took 51 ms and 27 ms against 43 ms, and the sort leaves out the counts. |
| Standing sums | They tie every owner to its last pass. They are at commit dffa09f3, and their worth is above. |
| One note for all of a seat's processes | The link already joins small notes in one frame. We did not measure it by itself. |

Our wrong guess was that fewer reducers are better. The prototype counted CPU and bytes, and the cost of a payload was a guess.

The bound of 80 hops no longer holds in the worst case. `tests/refresh/test_depth.py` has a chain of 1,000 renames and too few users for the root to finish alone, and takes 89 hops at 400 seats and at 1,000. Its limit is now exactly that.
