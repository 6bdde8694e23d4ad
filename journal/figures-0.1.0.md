# The figures of release 0.1.0

These describe the code at commit 31b22f7 or shortly before it. They are the baseline for the later work on the summary,
the analysis's depth and the native modules. docs/performance.md has today's.

## Performance on many machines

With Lanternet's full load on 400 one-core machines, a result is readable **11.6 to 13.4 s** after its period ends, and
within 17 s with a node down. The targets are 15 s and 30 s. One machine has the cost in
cores, and the peers.

### Method

The machines were AMD EPYC virtual machines with one core and 4 GiB, on shared hosts, joined by tunnels that use the same
core. Their speed varied about threefold. etcd had three two-core machines of its own, and all traffic used mutual TLS.

Each machine ran a node and one relay. The network had 2,000,000 users and 1,020,000 sightings a second, with hot rooms,
hot relays and netsplits, on a seed that nothing was tuned to.

```sh
shoal init --hosts HOSTS --etcd A --etcd B --etcd C --dir site --every 150
shoal host FOLDER                                                               # on each machine
shoal generate --cluster site --users 2000000 --relays 400 --seed 41 --relay I \
    --wall-clock --start T --backfill 450 --report report.json                  # on machine I
python -m benchmarks.refresh --cluster site --users 2000000 --relays 400 --seed 41 \
    --faults kill-lead,kill-owner,pause                                         # on a machine with 32 GiB
```

Lag runs from the period's end until a client has read the whole result. It includes 2 s of grace, and ingest never
stops. These are seven consecutive refreshes of one run at commit d180b57, each over 15 minutes and 45 million messages.
A failed node stayed down for 40 s.

### Lag

| At the period's end | Lag, s | Slowest acknowledgement, s |
|---|---|---|
| No fault | 12.6, 11.6, 11.7, **13.4** | 2.5; 99% within 1.35 |
| The lead is killed | 14.1 | 2.2 |
| An owner is killed | 14.6 | 2.5 |
| A node is paused | **16.7** | 4.8 |

| Phase, with no fault | Seconds |
|---|---|
| Grace and publishing | 2.4 to 2.5 |
| Sealing, reading and aliases, until the slowest node is done | 1.1 to 1.3 |
| Coverage, index, screen and scaling | 2.9 to 3.5 |
| Tucker3, two passes | 3.0 to 4.2 |
| Confirming and describing groups | 1.7 to 2.1 |

Every sum waits for the slowest machine, so a slow machine or a hot relay sets the pace. Lag is longer while relays are
sending a large backlog.

### Answers

| Check | Outcome |
|---|---|
| Sighted messages in each first result | At least 99.97%, and no window missing |
| Backlog | No relay was more than 2.4 s behind with no fault |
| `shoal verify`, on the first result and the one with a pause | Equal counts, the same 33 and 34 groups, and the fit within 1e-7 of itself. Each took about 5.5 minutes. |
| Against the planted groups | F1 0.95 to 1.00 for plain groups, 0.81 to 0.87 for hard ones, and no false group |

The F1 figures on this page are those of commit d180b57. Today's detector finds more hard groups. It
takes 112 steps in place of 110, and has not run on these machines.

### Cost

These are over the four periods with no fault. `--every 150` refreshes six times as often as the default.

| | Median node | Busiest node |
|---|---|---|
| CPU, the node's process only | 0.075 core | 0.121 core |
| Peak memory, the faults included | 0.30 GiB | 0.42 GiB |
| Ingest received from other nodes | 0.54 MB/s | 0.60 MB/s |
| Received from its own relay | 0.37 MB/s | 1.10 MB/s |
| Sealing | 0.02 MB/s | 0.05 MB/s |

That is 31 cores in all, or 32,900 sightings a core-second. Fewer, busier and faster nodes
cost less.

| One refresh | MB, all nodes |
|---|---|
| Counts | 1,610 |
| Factors | 4,660 |
| Evidence | 86 |
| Aliases | 6 |
| **The busiest node, all kinds** | **66** |

Pooling the period's messages would take 4,200 MB, at 94 bytes each, so the busiest node receives 1.6% of that. The
summaries spread the load and carry no text, but together they are not smaller than the messages.

### Growth

Each cluster had the same kind of machine, settings and seed, with 5,000 users a node and 400 relays. Each column is one
run. At 1,000 nodes, a relay and its node were on different machines, and four nodes ran on the etcd and benchmark hosts.

| Nodes | 25 | 100 | 400 | 1,000 |
|---|---|---|---|---|
| Messages in a refresh | 2.8M | 11.3M | 45M | 112M |
| Lag, s | 10.8, 9.5, 9.7 | 11.2, 10.9, 9.8 | 11.6 to 13.4 | **46.8**, 21.5, 22.9 |
| MB in a refresh, mean node | 16 | 17 | 16 | 15 |
| MB in a refresh, busiest node | 58 | 67 | 66 | 66 |
| Ingest from other nodes, median node, MB/s | 0.49 | 0.51 | 0.54 | 0.60 |
| CPU, median node, cores | 0.157 | 0.089 | 0.075 | 0.116 |
| Peak memory, largest node, GiB | 0.43 | 0.41 | 0.42 | 0.47 |
| F1 of plain groups | 1.00 | 1.00 | 0.95 to 1.00 | 0.95 to 1.00 |
| F1 of hard groups | 0.92 to 0.93 | 0.87 to 0.88 | 0.81 to 0.87 | 0.69 to 0.75 |
| Matched a central run | Yes | Yes | Yes | Not checked: too large for 32 GiB |

Every result held at least 99.97% of the sighted messages, and had no false group. The busiest node's bytes hardly depend
on the cluster's size, so at 25 nodes they are a fifth of the messages' own.

**At 1,000 nodes, lag misses its target of 1.5 times that at 400.** It was 1.8 to 1.9 times the median at 400, and 3.9
times in one refresh, which started five times because links fell silent. That run was not clean: up to seven hot relays
were still sending their first backlog, and 99% of acknowledgements took up to 3.3 s.

## Performance on one machine

One machine carries Lanternet's million sightings a second on 12 to 14 cores, with three copies and the refresh. At that
size it misses the targets for lag, by far with a node down, and for acknowledgements. Performance covers
many machines.

The figures are from a 32-core AMD EPYC virtual machine with 125 GiB and Python 3.11, on generated traffic
with new seeds. Nodes and relays shared the cores, and CPU figures count the nodes only. All copies are on one disk, so
this measures cost, not safety.

### Lanternet's full load

Every column has 2,000,000 users and 400 relays on the wall clock. A refresh covers 45 million messages, and comes every
150 s, six times as often as by default. Each column is one run, and the host's speed varies by a fifth or more.

```sh
python -m benchmarks.refresh --nodes 24 --users 2000000 --seed 33 --no-backfill --feeders 6 --refreshes 2 \
    --faults kill-owner,kill-lead
python -m benchmarks.refresh --nodes 24 --users 2000000 --seed 32 --no-backfill --feeders 6 --refreshes 3
python -m benchmarks.refresh --nodes 400 --seed 31 --no-backfill --feeders 8 --faults kill-lead,kill-owner,pause
```

The first column is from commit 8d3b3d6. The others have the detector of d180b57, and no shedding.

| | 24 nodes, seed 33 | 24 nodes, seed 32 | 400 nodes |
|---|---|---|---|
| Sightings a second | 1,011,000 | 1,022,000 | 1,014,000 |
| Cores used | 14.2 | 11.6 | 18.9 |
| Sightings a core-second (target 40,000) | **71,400** | **88,300** | **53,700** |
| Lag, s | 26.6, 46.2 | 31.5, 23.7, 23.0 | 33.9, 36.7, 38.8, 35.8 |
| Lag with the lead killed, an owner killed, a node paused | 136, 111, not run | | 30.3, 32.0, 64.9 |
| Half acknowledged within, s | 0.6 | 0.6 | 0.8 |
| 99% acknowledged within, s | 9.3 | 5.4 | 11.7 |
| Relays behind by at most, s | 13.9 | 5.6 | 22.9 |
| Peak memory, median and largest node, GiB | 1.67 and 3.77 | 1.59 and 1.64 | 0.22 and 0.34 |
| Sighted messages in each first result | At least 99.96% | 100.00% | 100.00% |
| F1 of plain groups | 1.000 | 0.998 to 1.000 | 0.999 to 1.000 |
| F1 of hard groups | 0.87 to 0.94 | 0.81 | 0.81 to 0.87 |

No result had a false group or a missing window, and the last of each run matched a central run. The acknowledgement
times are upper bounds: each sighting is charged its feeder's slowest in that second. Relays fall behind during a refresh,
which takes every core, and catch up after it.

With few large nodes, a node down is costly. One stand-in reads and analyses the failed node's two million messages as well
as its own, beside its ingest, and needs twice the memory. Acknowledgements took up to 32 s meanwhile. More nodes make
that share smaller.

### Against a peer

`python -m benchmarks.central_peer --peer PROGRAM` runs both in turn on 3.05 million messages and 4 pinned cores. The three
pairs had a seed each, and ran at the same time on separate cores.

| | Three runs |
|---|---|
| `shoal analyze --central` | 20.3, 19.5, 19.6 s |
| coordination-network-toolkit 1.5.2, `preprocess` and `co_tweet` | 260, 262, 264 s |

Shoal is 13.3 times as fast by the medians, and 12.8 times at worst.

## Each command

`python -m benchmarks.commands --users 10000 100000 --seed N` times these on 15 minutes of generated traffic, and checks
every answer. The cluster has three nodes, and `analyze` chooses its own: 7 and 12. The ranges are of three runs (seeds
86511 to 86513) on an otherwise idle virtual machine with 32 AMD EPYC cores, on a shared host. It ran Python 3.11 with
compiled bytecode and `OPENBLAS_NUM_THREADS=1`. A command's time includes its start-up. Memory is the peak of the largest
process, with its mapped files. Performance on one machine has larger clusters.

| | 10,000 users | 100,000 users |
|---|---|---|
| Lines | 0.7 million | 6.8 to 6.9 million |
| `generate` | 1.1 to 1.7 s | 4.1 s |
| `analyze --central` | 2.8 to 3.3 s, 238 to 249 MiB | 11.2 to 11.4 s, 1,352 to 1,419 MiB |
| `analyze` | 5.6 to 6.3 s, 150 to 176 MiB | 15.2 to 15.7 s, 392 to 434 MiB |
| `send` | 2.3 to 2.8 s | 14.7 to 18.3 s |
| From moving the clock to a result | 2.1 to 2.8 s | 8.6 to 11.0 s |
| `groups` | 0.4 to 0.6 s | 0.3 to 0.4 s |
| `query` | 1.5 to 1.7 s | 3.4 to 4.7 s |
| `verify` | 3.1 to 3.6 s, 223 to 229 MiB | 9.0 to 10.6 s, 1,008 to 1,061 MiB |
| `GET /v1/results/latest` | 1 to 3 ms | 1 to 2 ms |
| `GET /v1/messages` | 0.6 s | 5.5 to 6.0 s |
| The largest node's peak memory | 185 to 189 MiB | 773 to 781 MiB |
| Lines a second by `POST /v1/records`, one request of 100 at a time | 17,000 to 19,000 | 17,000 to 19,000 |
| The same, 1,000 at a time | 83,000 to 105,000 | 93,000 to 97,000 |
| The same, 50,000 at a time | 175,000 to 246,000 | 245,000 to 282,000 |

`analyze` takes about twice the CPU of `--central`, because its nodes start up, keep three copies and seal them. A node
saves on one core, so `send` is bound by the three nodes here.

## The ledger

`python -m benchmarks.ledger sqlite etcd --nodes N --spread 0.5` plays a slot's end: within half a second, every node
makes three gets, a scan and a swap. Ranges are over three runs on 32 AMD EPYC cores that had other work, with etcd
3.4.23 over mutual TLS, and the nodes sharing four processes.

| Ledger | Nodes | The slowest node's calls | A change reaches every watcher | Ledger's cores when idle |
|---|---|---|---|---|
| SQLite | 400 | 0.04 to 0.05 s | under 0.01 s | 0.00 |
| SQLite | 1,000 | 0.05 to 0.12 s | 0.01 s | 0.00 |
| etcd | 400 | 0.06 to 0.19 s | 0.01 to 0.02 s | 0.42 |
| etcd | 1,000 | 0.6 to 2.5 s | 0.03 to 0.12 s | 1.05 |

With the machine heavily overloaded, the slowest node at 400 took 0.21 s on SQLite and 1.2 s on etcd.
