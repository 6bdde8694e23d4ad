# Analyze on nodes

`analyze` on a temporary cluster took 2.5 times as long as `--central`, and [more nodes had not helped](large-inputs.md).
"Small" is 10,000 users and 0.7 million lines here, and "large" is ten times that.

## Where the time went

One run each, with seed 7, on 10 cores of a shared machine that is about twice as fast a core as the one used further
down. The small input had 3 nodes and the large one 10. "After" is 056d970, with the first pass below and five batches a
node in flight on 10 nodes.

| Seconds | Small, before | Small, after | Large, before | Large, after |
|---|---|---|---|---|
| Imports | 0.36 | 0.21 | 0.35 | 0.22 |
| First pass | 0.36 | 0.21 | 1.48 | 1.78 |
| Starting the nodes | 1.10 | 1.05 | 1.11 | 1.12 |
| Sending | 0.76 | 0.93 | 16.57 | 3.07 |
| Sealing and the refresh | 0.95 | 0.96 | 2.76 | 2.41 |
| Stopping | 0.10 | 0.10 | 0.43 | 0.33 |
| In all | 3.63 | 3.46 | 22.70 | 8.92 |
| `--central` | 1.53 | | 7.57 | |

## Batches in flight

While it sent, the ten nodes used 26 core-seconds in 17 s. A convoy leaves early only once it holds 10,000 records, and a
batch holds about 7,000. Otherwise it waits out the [gap](routing.md), which is 8 ms at 3 nodes and 242 ms at 12. So each
node that we added made sending slower. Seconds to send the large input, one run each:

| Batches a node | 3 nodes | 5 | 6 | 8 | 10 |
|---|---|---|---|---|---|
| 2 | 7.3 | 7.2 | 8.9 | 12.6 | 16.6 |
| 3 | | | | | 6.6 |
| 4 | 6.7 | 4.8 | 4.8 | 4.3 | |
| 8 | 7.9 | 4.3 | 4.6 | 3.0 | 2.9 |
| 12 | | | | | 2.8 |

Our first rule, half as many batches a node as there are nodes, left 5 to 8 nodes waiting. It is now one fewer than the
nodes, at least 2, and at most 128 in all. That leaves three nodes as they were. Twelve nodes crowded on two cores took
no harm: 1.7 million lines went in 5.3 and 6.0 s, against 5.7 and 6.7 s with two batches a node. We did not measure what
a fuller queue costs a live relay that shares the cluster with a bulk `send`.

With that cured, more nodes pay on smaller files, so there is one for each 100,000 sightings instead of 250,000. On an idle
32-core machine the small input took 6.2, 5.9 and 5.6 s on 7 nodes, and 7.5, 7.2 and 7.2 s on 3, for a third more CPU.

## The first pass

It now decodes only `ts`, and parses one line of each period as proof that the period holds a message. A chunk with
anything unusual, such as an ISO time or a blank line, is parsed whole in a worker, as every chunk was before. So the rules
for a bad line stay in one place.

We fuzzed it against `parse` with 7.6 million bodies: odd and repeated times, aliases, stray bytes, values over several
lines and several values on one. It skimmed 1.7 million of them, 70,000 with rejected lines, and always gave the same
periods.

The whole command with and without the skim, in turn, on an idle 32-core AMD EPYC virtual machine with seed 86514:

| | Parsing every line | Skimming |
|---|---|---|
| Small, s | 6.0, 6.0, 6.7 | 6.2, 5.9, 5.6 |
| Small, core-s | 28, 28, 30 | 23, 23, 21 |
| Large, s | 16.5, 15.7, 16.0 | 15.5, 16.2, 16.0 |
| Large, core-s | 143, 130, 131 | 103, 109, 105 |
| Large on 4 cores, s | 32.3, 29.0, 28.3 | 25.2, 30.6, 26.1 |

It saves a fifth of the CPU, and no time where cores are spare. On four cores it won two runs of three. We kept it for the
CPU.

## Other options

| Option | Outcome |
|---|---|
| Skim in the workers | Slower: 2.0 to 3.3 s against about 1.8 s on 2 to 10 cores, since every byte crosses a pipe. |
| Count a chunk's lines with numpy | Kept: 0.05 ms a MiB against 0.30. Too small to show in the whole command's time. |
| Drop the 0.45 s that a new node waits for its peers' links | No gain. Starting took 0.4 s less and sending 0.3 s more; in all, 4.3 to 4.5 s against 4.1 to 4.9 s on a busy machine. |
| Guess the settings from the first chunk, and start the nodes during the first pass | Not built. It could save a second, but only for files within one quarter hour, and needs a second way to start. |

## Old against new

452773c and abcfc27 took turns at `python -m benchmarks.commands`, on the same kind of idle machine, with seeds 86511 to
86513. Every answer was checked. Other changes lie between the two as well.

| | 452773c | abcfc27 |
|---|---|---|
| Small `analyze`, s | 8.1, 7.4, 7.4 | 6.3, 5.6, 5.9 |
| Small `--central`, s | 3.5, 2.8, 2.8 | 3.3, 2.8, 2.9 |
| Large `analyze`, s | 32.5, 32.2, 32.5 | 15.2, 15.2, 15.7 |
| Large `--central`, s | 14.3, 12.6, 12.7 | 11.4, 11.2, 11.3 |
| Large `analyze`, core-s | 145, 124, 141 | 98, 99, 106 |
| Large `analyze`, MiB of the largest process | 296, 297, 299 | 400, 392, 434 |
| Large `send` to three nodes, s | 17.8, 16.7, 19.5 | 14.7, 15.6, 18.3 |

The gap is now 1.3 to 1.4 times on the large input, and still 2 times on the small one, where a third of the time is the
nodes' start. The largest process grew by about 100 MiB, as much as the batches in flight did.
