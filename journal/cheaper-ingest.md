# Cheaper ingest: native quotas, convoys and log files

A message cost 90 us to take in and 2.3 us to analyse. With relays' own times it cost twice that, and level 5 saves every sighting where
release 0.4.0 dropped nineteen of twenty. The goal was 400,000 sightings a core-second for all that the nodes do, with own times. **We missed it.**

All figures are single runs on four cores of a 32-core AMD EPYC that other work kept busy, with a Python that was built without profile-guided
optimisation. Equal runs differed by about a tenth.

## The result

`python -m benchmarks.capacity --nodes 4 --period 24` has 83,000 users a node, three copies and a refresh every 24 s. The runs were made in turn. The later
build also has the other changes of release 0.5.0 up to that day.

| Times | Build | Sightings a core-second | Bytes written for a sighting | Half and 99% acknowledged, s |
|---|---|---|---|---|
| Own | 0.4.0 | 82,000 | 1,658 | 0.41, 1.2 |
| Own | 0.5.0 | 151,000 | 74 | 0.29, 0.75 |
| Equal | 0.4.0 | 190,000 | 166 | 0.38, 0.97 |
| Equal | 0.5.0 | 219,000 | 63 | 0.28, 0.60 |

The benchmark used to list the nodes' processes once, and so missed every child that began later. Its earlier figures, such as 213,000, are too high.

## What each change gains by itself

| Change | Measure | Before | After |
|---|---|---|---|
| Quotas in a native table, and a message's sightings in one run | The owner's step in `benchmarks.sightings`, ns a sighting, own times | 603 | 200 |
| | The same with equal times | 487 | 141 |
| Convoys | The nodes' own processes with TLS, 42,000 sightings a second each and no sealing, ns a sighting | 4,540 | 3,200 |
| | Calls and replies that a node receives in a second | 180 | 45 |
| | Bytes written for a sighting | 179 | 70 |
| | Half and 99% acknowledged, s | 0.31, 0.51 | 0.28, 0.49 |
| | Mean wait on a simulated grid of 23, s | 0.62 | 0.29 |
| Log files for large windows | Bytes written for a sighting in `benchmarks.capacity` | 260 | 74 |
| | Sightings a core-second there | 118,000 | 118,000 |
| Trimming each request | Share of the event loop's samples that was removed | | About 8% |
| All of them, on 25 nodes with TLS, 5,000 users and one relay each | Cores a node | 0.041 | 0.035 |
| | Bytes written for a sighting | 314 | 63 |

The second run for the log files also had the owner's work on threads, and a profiler attached, so it may hide a small gain.

Small nodes gain no CPU over release 0.4.0, since their cost is their 33 calls and replies a second. With equal times, 25 of them took 0.037 of a core each with 0.4.0, and
0.039 with 0.5.0. They wrote 200 and 71 bytes for a sighting.

**The owner.** Billing used numpy, and inserted into a sorted array of all the lane's accounts at each batch. The filter of copies had one hash table of sightings, so each
of its three passes missed the cache once for every sighting. Now a message's sightings lie together, and a pass misses twice for the whole message.

**Convoys.** We expected the bytes to be the cost. But the interpreter had 38% of the samples at only 41 requests a second, and trivial lines took 20 to 30 us:
each request found the caches cold. Nodes also sent their batches on unrelated timers, so each arrived alone and had its own sync. A record waited for a gap at each of two or
three hops. Now it waits once, unread, for a beat of 0.4 s. That is longer than the old gap of 0.25 s, and still answers sooner. Nodes that send by hubs are left as they were.

**The disk.** SQLite wrote a batch to its log and then to the database. Deleting it wrote zeros to both, and vacuuming moved what was left.

| Option | Against it |
|---|---|
| Delete without zeros | A page that is used again can keep the end of an erased text. |
| A file for every window | A sparse month of backlog opens thousands of windows, and each would need syncs of its own. |
| One log for the node | A window's text could not leave the disk when it is sealed. |
| **Files once a window has 256 KiB** | Two stores to read. A node syncs each lane's file apart. |

Our first version took any broken end of a file for a torn write. So a file that was cut short would have passed for whole. The database now counts each file's
batches after every megabyte and at a stop.

## What is left

The roofline is about 60 ns a sighting. After convoys, a node's event loop took about 3,000, in these shares of its samples.

| Part | Share |
|---|---|
| aiohttp, its middlewares, tokens and reading the body | About 28% |
| TLS, with the system's reads | 13% |
| Intake, with dealing | 15% |
| Parsing | 10% |
| Uniting copies, on entry and at the owner | 9% |
| The rest of the owner | 9% |
| Calls between nodes | About 10% |

A request makes about 1,200 Python calls, whatever it carries. In `benchmarks.capacity` the children took another third of all the CPU. There, one of 66 relays has a clock that is wrong
by more than a window of 12 s, so each message that it sees has a second row, and counting cost three times what detection did.

Three changes to the parser gained nothing, in turns within one process. It took 146 ns a line, 144 with SSE2 scans of strings, 159 with a short cut for ASCII names too, and
150 when that was also built for AVX2. Separate runs had shown 245 and then 130 ns, which turned out to be the same binary.

We did not build these:

- **One pass of intake for a whole convoy** would save about 7% by the profile, and more where requests are small. One sender's refusal would then fail the others' requests.
- **Sending only a key for a message that the owner may have** needs a second round trip for each miss. Copies between nodes are under a tenth of the CPU.
- **Reading TLS into a lasting buffer** would save about 1%.
- **Letting the event loop nap** would warm the caches of small nodes too. It would also look like a slow link and a starved core to the node's own checks.

## Where a node's own process spends its time, in release 0.7.0

On 24 two-core machines with 83,000 users a node and a result every 30 s, a node's own process took about 0.8 of a core, and a backlog came in at only
about real time. We suspected what this release had added: the row index, watches, previews and hand-overs. **That guess was wrong, and we found no large
cost that could be cut without changing the protocol.**

We ran `benchmarks.trial rehearse` with 83,000 users and 17 relays a node, 20 sightings a message, TLS, and windows and results of 30 s. For that, a copy
of the trial raised `seen_by`. With 400 relays on three nodes, each node would get eight times its real share of requests. Each column is one run on six
cores of a busy machine, in CPU seconds a node over 60 s, early in the cluster's life. The last column's run shared its cores with tests and another cluster.

| | 0.6.0, six nodes | Before the changes | After them | Relays send every 1 s, not 0.4 s | Three nodes take a backlog |
|---|---|---|---|---|---|
| **The whole process** | **16.5** | **16.8** | **17.1** | **12.6** | **35.6** |
| The thread of the batch logs | 1.5 | 1.6 | | | 6.0 |
| The event loop | 11.9 | 11.9 | 12.3 | 8.0 | 21.9 |
| Of that, HTTP | 2.82 | 2.91 | 2.95 | 1.86 | 3.53 |
| TLS, with the system's reads | 2.03 | 1.70 | 1.94 | 1.45 | 2.68 |
| Intake | 1.46 | 1.49 | 1.45 | 0.54 | 2.71 |
| Parsing and dealing | 1.22 | 1.17 | 1.22 | 0.23 | 1.24 |
| Calls between nodes | 1.17 | 1.08 | 1.27 | 0.94 | 2.15 |
| Routing | 0.47 | 0.45 | 0.48 | 0.29 | 0.62 |
| The owner's copies and quotas | 0.79 | 0.77 | 0.83 | 0.54 | 3.85 |
| The crew's appends | 0.42 | 0.43 | 0.40 | 0.30 | 1.19 |
| Watermarks | 0.21 | 0.28 | 0.29 | 0.21 | 0.87 |
| Sealing and previews | 0.13 | 0.16 | 0.13 | 0.17 | 0.31 |
| The memory budget | 0.06 | 0.14 | 0.13 | 0.11 | 0.41 |
| The row index and segments | 0.02 | 0.05 | 0.04 | 0.04 | 0.08 |
| Clock findings, twins and checkpoints | 0.02 | 0.02 | 0.02 | 0.02 | 0.08 |
| The rest of the refresh | 0.23 | 0.34 | 0.34 | 0.41 | 0.75 |
| The ledger, tasks and other duties | 0.87 | 0.87 | 0.87 | 0.85 | 1.43 |

Hand-overs and watches took under 0.01 s, but no watch was set. The other threads took about 3 s, for sealing, for uniting and for parsing large bodies.
So the fourth column's parsing has only moved there. The children that were alive at the end had used 7.4 s, against 2.8 s in 0.6.0. That leaves out
children that had ended, so it is a lead to follow and not yet a finding.

py-spy misled us on so busy a machine. Without pausing the process it lost a third of the stacks, and with pauses it overcounted system calls. The event
loop's rows come from a signal on a timer of that thread's own CPU time.

| Change | Measure | Before | After |
|---|---|---|---|
| Memory files are measured by their descriptors | One look at 500 files, ms | 2.4 | 0.55 |
| | In the six nodes' runs, s | 0.028 | 0.017 |
| A relay's gaps are found only if nothing cheaper shows a difference | One comparison that brings nothing new, or a late note, us | 26 | 0.15 |
| | In the six nodes' runs, s | 0.087 | 0.074 |
| A request's times are compared with the oldest allowed once | The whole check of times in the six nodes' runs, s | 0.36 | 0.32 |

Together they save under half of one percent, which is less than two runs differ by. The first grows with the horizon's tables, and the second with late records.

**We did not reproduce the real figure.** Here a node takes 0.28 of a core, and 0.6 during a backlog. These runs had six nodes and not 24, no full horizon, no
shortage of memory and no real network. We did not build these:

- **Fewer, larger requests** saved a quarter of the process, and cost a record up to 0.6 s more before it is sent. We changed only the generator's beat, which
  makes no node cheaper, so it was not kept. A busy node could ask Shoal's own senders for a longer one.
- **A reader of plain posts without aiohttp**, as the fronts have, could save part of HTTP's 17%.
- **One pass of intake for a whole convoy** could save most of intake's 9%.
- **Asking the disk for its free room once a beat**, and not at each append, would save about 1%. A full disk would be noticed a little later.
- **Merging late records in a child.** `Source.fetch` merges them in the node's own process, and does it all again whenever another window adds to a slot. On the real
  machines, the median node's reading grew from 1.5 to 5 s during the backlog. Our backlog was too short to show whether this is why.
- **Giving back freed memory less often.** A node that is short of memory calls `malloc_trim` on its loop up to twice a second. The real nodes peaked at 6.5 to
  7.5 GiB of 8, so profile one in that state first.

By mistake, some runs had no ledger. Their nodes, which saved nothing, each took 0.25 to 0.36 of a core, about 70% of it in TLS handshakes with senders that kept trying.
