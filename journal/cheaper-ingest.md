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
