# Sums across 400 machines

A modelled network chose reduce-scatter. Real machines overturned that, and Tucker3's sums go up a plain tree: see the
last section.

## The problem

A Tucker3 sweep adds up a core (0.3 MB) and a keyword factor (1.6 MB). The first version sent both up one tree and
broadcast the answers. At 400 seats that took 4.4 s for 70 ms of arithmetic a seat, and the busiest seat received 128 MB.
The detector runs Tucker3 more than once, and the whole refresh has 15 s.

## How it was measured

`benchmarks/collectives.py` runs each seat as a process on loopback sockets. Hundreds of seats shared about 8 cores of a
busy AMD EPYC machine, so each seat keeps its own clock (`benchmarks/seats.py`). Bytes, payload counts and the
analysis's CPU time are measured. **The network is a model:** 1 to 5 ms a hop, 1 Gbit/s each way, and CPU of 0.1 ms a
payload and 3 ns a byte at each end. It leaves out ingest, which competes for the same core, and stragglers.

Tucker3 has 8,192 keywords, 30 bins, ranks (50, 50, 20) and about 6,500 entries a seat. Rivals took turns, three runs
each. "Path" is the critical path, as the median run with the worst in brackets; pairs are the median and the busiest
seat. The rivals are in `benchmarks/collective_trials.py` at commit e8a1c64, when Tucker3 had eight sweeps.

## The keyword factor: a keyed sum, not a tree

| Path, s | 25 seats | 100 | 400 | MB received at 400 | CPU ms at 400 |
|---|---|---|---|---|---|
| Tree, dense | 2.27 (2.28) | 4.26 (4.28) | 4.36 (4.38) | 15 / 128 | 172 / 891 |
| Tree, only the rows in use | 1.93 (1.96) | 3.96 (3.96) | 4.11 (4.12) | 15 / 116 | 147 / 896 |
| Reduce-scatter, dense | 0.94 (0.95) | 1.33 (1.33) | 1.38 (1.39) | 27 / 49 | 409 / 555 |
| **Reduce-scatter, only the rows in use** | 0.76 (0.77) | 1.18 (1.18) | 1.25 (1.26) | 12 / 34 | 288 / 436 |

Sparse rows do little for a tree: a leaf uses about a quarter of them, but their union fills up within two levels, and
the way down is dense anyway. The winner needed no new collective, because it is the keyed sum with a row of floats for
each keyword. A seat gets back only the rows that it asked for, and the whole factor is gathered once, at the end.

Making the factor orthonormal would have cost another collective. So it never is, between sweeps: its Gram matrix rides
with the next core, and the root corrects for it.

## The core: stripes

That left the core's tree as the slow part. Now each column of the grid adds up one stripe of it, and the answer comes
down in stripes too (`stripes.py` at commit 9054d32).

| Path, s | 25 seats | 100 | 400 | MB received at 400 | Payloads | CPU ms |
|---|---|---|---|---|---|---|
| Tree | 0.77 (0.78) | 1.18 (1.18) | 1.26 (1.27) | 12 / 34 | 578 / 642 | 295 / 450 |
| Stripes up, tree down | 0.70 (0.71) | 0.91 (0.91) | 0.98 (0.99) | 14 / 18 | 730 / 1,026 | 339 / 469 |
| **Stripes both ways** | 0.66 (0.67) | 0.70 (0.71) | 0.77 (0.78) | 14 / 19 | 882 / 1,178 | 371 / 507 |

Stripes buy time with payloads: the median seat spends twice the dense tree's CPU. By arithmetic on this table, the
core's tree would win again if a payload cost about 0.9 ms at each end. Check that first if real machines disagree.

## Fan-in

Everything else still uses the tree. One sum and its broadcast at 400 seats, in ms:

| Fan-in | 2 | 3 | **4** | 6 | A whole row | Binomial |
|---|---|---|---|---|---|---|
| One number | 63 | 50 | 38 | 38 | 27 | 56 |
| 0.3 MB | 157 | 139 | 114 | 144 | 201 | 131 |

Four is the least that covers a line of 20 in two levels. We expected the binomial tree to win on large sums, since its
children finish at different times. Its extra hops cost more than that saves.

## Precision: float32

| Floats on the wire, with the core on the tree | Path at 400, s | Fit off central by, at 25 / 100 / 400 seats |
|---|---|---|
| **32 bits** | 1.26 | 2e-7 / 3e-7 / 2e-7 |
| 24 bits | 1.18 | 8e-7 / 2e-6 / 3e-6 |
| 16 bits, scaled | 0.99 | 5e-6 / 1e-4 / 2e-5 |

Sixteen bits used up the whole tolerance of 1e-4 in one case of three. Twenty-four bits save 6% for ten times the error.

## Fewer collectives

Moving the keywords against the last sweep's core would let a sweep's two sums travel together, in six hops and not ten.
In one process, eight such sweeps reached 98.9% to 99.3% of the converged fit on three clean tensors, about as ordinary
sweeps do. On a noisy one they reached 72%, against 92%. We dropped it. A better start saved two whole sweeps instead
(see [merging.md](merging.md)).

## Keys and counts

A keyed sum multiplies keys by an odd constant and gives each seat a range of the products. One sort then groups a
seat's keys by target, and they travel in order, so their differences are small.

"Cells" is 352,000 (Zipf word, bin) keys a seat, answered with totals. "Tokens" is shaped like the screen's largest sum:
587,000 (word, room, bin) keys, answered with a byte.

| Integers on the wire | Cells at 400: path, s | MB | CPU ms | Tokens at 25: path, s | MB | CPU ms |
|---|---|---|---|---|---|---|
| As they are | 0.239 (0.241) | 12.5 | 160 | 0.41 (0.54) | 15.4 | 278 |
| Narrowest type | 0.182 (0.188) | 6.0 | 119 | 0.42 (0.43) | 9.1 | 239 |
| Differences, with escapes for large ones | 0.168 (0.168) | 3.5 | 118 | 0.32 (0.37) | 7.3 | 240 |
| **Differences, byte planes, zstd 1** | 0.181 (0.185) | 2.4 | 135 | 0.40 (0.42) | 3.1 | 251 |
| The same with zstd -1 | 0.179 (0.200) | 2.9 | 133 | 0.32 (0.36) | 3.8 | 235 |

Escapes are a little quicker on this network. We chose zstd for the bytes: it sends less than half as much on the keys
that the screen really has, and any slower link favours it. It sits in the codec, so every long integer array gains.

A stable sort should suit a corner, which merges 20 sorted runs. On 730,000 keys it took 20 ms, and numpy's default
took 14 ms. `np.add.at` added the values in 2.6 ms, and `np.add.reduceat` in 6.5 ms.

## Where the model left it

At commit 9054d32, with six sweeps. Every fit was within 4e-7 of the central run's, and every keyed sum checked out.

| Seats | Tucker3 path, s | MB | CPU ms | Keyed sum path, s | MB | CPU ms |
|---|---|---|---|---|---|---|
| 25 | 0.52 (0.53) | 11.1 / 14.2 | 183 / 238 | 0.18 (0.18) | 2.2 / 2.2 | 133 / 146 |
| 100 | 0.54 (0.54) | 11.3 / 14.8 | 219 / 303 | 0.17 (0.18) | 2.4 / 2.4 | 135 / 151 |
| 400 | 0.61 (0.63) | 11.0 / 15.2 | 283 / 401 | 0.30 (0.30) | 2.4 / 2.5 | 236 / 263 |
| 1,000 | 0.67 (0.68) | 10.9 / 15.0 | 374 / 533 | not run | | |

The runs at 400 and 1,000 set `MALLOC_MMAP_THRESHOLD_=131072` to save memory, on a more heavily loaded machine. The keyed
sum's measured CPU nearly doubled there; the same packing took 0.18 s at 400 seats in the trial above. A full-size keyed
sum at 1,000 seats would need about 40 GB. With 68,000 cells a seat it took 0.090 s at 400 seats and 0.101 s at 1,000.
Tucker3 at 1,000 seats peaked at 35 GB. Varimax adds about 0.2 s at the root.

What remains is mostly hops: 58 of them, whatever the tensor's size. A later pass over a few thousand entries waits for
just as many.

## Real machines chose the tree

On 319 one-core machines under full ingest, the two Tucker3 passes took four to eight times what the model said. The
model had left out the two things that mattered. Ingest, TLS and the tunnels took much of each core, so a payload cost
far more than 0.1 ms. And each all-to-all hop is a barrier, which waits for whichever machine is stalled just then; the
fastest machine did its work in about a quarter of the slowest one's CPU time. Meanwhile the detector had come down to
2,048 keywords, which made the whole factor 0.4 MB and took away most of the tree's handicap.

Commit 11f09b1 has both forms, taking turns by the period's parity on one running cluster.

| | Keyed rows and stripes | Tree, sparse rows |
|---|---|---|
| Payloads a pass, median and busiest seat | 619 and 858 | 12 and 116 |
| Hops a pass | 58 | about 100 |
| MB at the busiest node, whole refresh | 29 | 69 |
| Seconds for both passes, at 45M messages | 4.2, 4.7, 7.5, 8.2, 9.7 | 3.3, 4.0, 6.2, 6.5 |

Only the 7.5 is from the same build and hour as the tree's figures, and the slower runs of both came within minutes of a
large backlog from the relays. So this shows that the tree is no slower, and not that it is faster. It is also 160 lines shorter,
and its busiest node is still far from a collector, so we kept it. Keyed sums remain for the screen's counts, which are
too many for any one node.

The screen's sums then went from argsort to sorts of packed keys (`ordering.py`), for 15% to 20% of its CPU. A faster
zstd level sent 13% more bytes for no clear gain.

## Four trees

With the 2,000,000-user network's own tensors on 400 seats, the model gave Tucker3 2.7 s of the analysis's 6.0 s, close to
the 3.1 to 3.7 s of real machines. A seat's arithmetic was 30 ms of that. The rest is that a path through the tree
handles each payload about 16 times. So I tried a middle way between the tree and stripes (commit da8f752): four trees
with their forks on different seats, each carrying a quarter of the bytes.

| One pass at 400 seats, modelled | Path, s | MB at the busiest seat | Payloads at the median seat |
|---|---|---|---|
| The tree as it was | 1.31, 1.34 | 29 | 13 |
| **The tree, without two broadcasts** | 1.28, 1.25 | 28 | 13 |
| Two trees | 1.05, 1.06 | 17 | 40 |
| Four trees | 0.85, 0.82 | 12 | 90 |

The two figures are the first and second pass. The broadcasts that went were the finished keyword factor and the rotated
core, which each seat can work out.

The model had misled me once, so I ran 400 real nodes on one busy 32-core machine, with 100,000 users, and asked the same
query ten times in turn.

| Both passes | Seconds | The whole query, core-seconds | MB at the busiest node |
|---|---|---|---|
| **One tree** | 2.25, 2.60, 1.98, 3.55, 3.02 | 187 to 214 | 46 |
| Four trees | 6.28, 2.87, 3.37, 3.80, 2.95 | 206 to 266 | 25 |

Four trees were no faster and cost more CPU, so the one tree stays. These nodes shared their cores, which favours the
cheaper form; with a core each the answer may differ, and I had no such machines for the trial.

That run showed something else. With only 250 users a node, a query still cost each node 0.47 s of CPU. On 100 nodes, 38%
of that floor was confirming, mostly small numpy calls for signatures that no message on the seat matched.
