# Where the time goes on 400 machines

## The questions

On one machine, thirty nodes have a result 1.4 s after the close. On 400 one-core machines release 0.6.0 took 14.5 to 34.4 s. Earlier traces of real machines were
made with lines that were never committed, so no two could be compared. These questions need the machines, since one machine cannot carry the load of 400 nodes, and
has no slow hosts and no tunnels.

1. In each phase of the refresh on the grid, when have half of the members finished, when 90%, and when the last? What did they do meanwhile, and why were the last ones last?
2. What does a payload cost there, in CPU at each end and in time? That decides how many reducers a star needs.
3. What are the same figures for the refresh on a star, when steady and with faults?

## The timeline

Each node appends its own spans to a file, so the measurement adds no round. A span is written as soon as it ends, because a job's end kills the members that are still
at work, and those are the ones of interest. It is a file and not the log, because a job has some thirty spans on each node.

## The method

`benchmarks.trial` ran 400 one-core virtual machines, with three more for etcd and one for the client. They had TLS, three zones, 2,000,000 users, a relay with its own times on each,
and a result every 150 s. Nodes and relays started together, with 15 minutes of backlog. Times are seconds after the period's end, so they include 2 s of grace. The machines' hosts are shared,
their processors differ by up to a factor of two, and their traffic goes through tunnels that use their own cores. Each run had other machines.

## What a payload costs

`benchmarks.payloads` used bare TLS streams on the idle machines, so these are floors. Each was run once, and 394 of the machines' figures were fetched.

| Between two machines, with an answer of a byte | 1 KB | 100 KB | 1 MB |
|---|---|---|---|
| Time, ms: the median pair, and the slowest | 1.5, 5.6 | 2.7, 11 | 14, 69 |
| The sender's CPU, ms: its process, and its whole machine | 0.13, 0.38 | 0.26, 0.73 | 3.1, 6.9 |
| The receiver's | 0.13, 0.38 | 0.34, 0.99 | 3.4, 7.8 |

| A round: all 400 send so much to each reducer, and get as much back | 1 reducer | 20 | 60 |
|---|---|---|---|
| 1 KB, s | 0.18, 0.21 | 0.40, 0.43 | 0.37, 0.51 |
| 1 KB on links that were idle for 35 s | | | 0.79 |
| 10 KB | | 0.30 | |
| 30 KB | | | 0.82 |
| 100 KB | 0.70 | 2.0 | |
| 1 MB | 11.4 | | |

Two thirds of a small payload's CPU is outside the process. So a reducer that hears all 400 spends over 0.1 s on the smallest round, and the slowest of many reducers takes twice that or more. Dialling 60 links from every
machine at once took 5.8 s, so links must be open before the close.

## On the grid, at 157a1247

| Refresh | Lag | Last to have read | Then on the critical path: members' CPU | Members without a core | Payloads on their way | Beside it |
|---|---|---|---|---|---|---|
| 50 s after the start, a third full | 33.1 | 15.1 | | | | The backlog |
| 200 s | 34.6 | 20.3 | 1.1 | 4.4 | 8.0 | The backlog's end, and a long pass |
| 350 s | 18.6 | 8.6 | 0.9 | 2.8 | 5.6 | A long pass, and the hot relays' backlog |
| 500 s | 13.3 | 3.7 | 1.0 | 3.7 | 4.5 | |
| 650 s | 16.7 | 3.7 | 1.1 | 3.8 | 7.6 | |

The last four were checked against the truth. Their counts were within 0.05%, with no false group and no missing window. F1 was at least 0.997 for plain groups and 0.93 for hard ones, and three reissues that were checked were exact.
No attempt was lost, as this commit no longer drops a slow node.

**The limit is about 2.7 s.** That is the grace, 0.6 s for the members' 248 s of CPU spread over 400 cores, and 0.1 s to move 4.7 MB in and out of each machine at 7 ms a megabyte. It allows nothing for rounds, or for sealing.
The best refresh took five times that. Here are its phases. The uses are the mean seconds of the first 90% of members to finish each.

| Phase | Half had finished | 90% | The last | Computing | Encoding and sending | Queued for the core | Disk or stolen | Waiting for payloads |
|---|---|---|---|---|---|---|---|---|
| The close | 2.07 | 2.10 | 2.35 | | | | | |
| Sealing and reading | 2.47 | 2.70 | 3.75 | | | | | |
| People | 4.75 | 4.85 | 5.34 | 0.11 | 0.02 | 0.08 | 0.00 | 2.05 |
| Coverage | 5.64 | 5.72 | 6.48 | 0.07 | 0.02 | 0.04 | 0.00 | 0.75 |
| Index | 6.92 | 6.94 | 7.14 | 0.04 | 0.02 | 0.04 | 0.00 | 1.16 |
| Screen | 8.15 | 8.24 | 8.72 | 0.09 | 0.03 | 0.08 | 0.00 | 1.03 |
| Scale | 9.17 | 9.18 | 9.24 | 0.02 | 0.02 | 0.03 | 0.00 | 0.94 |
| Tucker3 | 9.49 | 9.51 | 9.75 | 0.01 | 0.00 | 0.00 | 0.00 | 0.31 |
| Confirm | 11.99 | 12.04 | 12.33 | 0.08 | 0.05 | 0.12 | 0.01 | 2.23 |
| Describe and name | 12.55 | 12.58 | 12.83 | 0.02 | 0.01 | 0.02 | 0.00 | 0.50 |
| Published, and read by the client | | | 13.06, 13.27 | | | | | |
| In all | | | | 0.44 | 0.16 | 0.42 | 0.02 | 8.97 |

From the close to the result, the mean machine was idle for 58% of the time. It spent 15% in the node's own process, 3% in its relay and 1% on the disk, and 3% was stolen.

**Members mostly waited, for a few slow machines.** The median member was busy or queued for 1.0 s, and the slowest for 4.8 s, although it had hardly more to do. Three machines held 4.6 s of the 9.1 s of the critical path, and 25% to 46% of their
time was stolen. In the other refreshes, some of the worst had little stolen, but needed twice the CPU for the same work. Over the run, the median machine had 2% stolen, one in ten 8%, and the worst 35%. None stood still for more than 0.4 s.

The slow ones can be foreseen. In the last three refreshes, the 40 machines whose members had been busiest in the refresh before accounted for 67% to 84% of the critical path, and the worst 10 for 41% to 58%.

A payload's way includes the nodes' own processes at both ends, which share the slow machines' cores. So a hop took 80 to 130 ms on the path, where idle machines need under 1 ms.

I had expected the cost of sending to matter most, since a refresh sends nearly 2 GB. It is a quarter of a member's CPU, and that is a twentieth of the lag.

Other work took five times the CPU of the refreshes. In the run's eleven minutes there were four long passes of one hour, of 700 to 780 s of CPU each, and ten whole reissues of about 300 s.

## The star's first run, at cb800204, which failed

It was stopped after six minutes. The lags were 42, 43 and 52 s, all beside a backlog that never came in. The last two results had 78% and 99.7% of their messages, and one had a false group. These hosts had twice the stolen time of the first.
Tests, a simulator and six nodes on loopback had all passed. The run showed three things that they could not.

- **Replicas differed.** One payload followed the order in which a replica happened to hold its inputs. Six of eight jobs lost an attempt to that, and the second attempt had no spares.
- **The three nodes that keep watermarks collapsed.** One was marked away, and the load then walked along the ring with the crew, while ingest stalled everywhere. I had taken one of them for a slow machine in the run on the grid, where it was twice the last to read.
  A profile on 100 machines showed that each piece of news made a member fetch all 400 relays' watermarks from both mates.
- With no ranking yet, the sums went to the first nodes of the ring, which have all the other duties too.

On those 100 machines, at e1e364db, the lag was 37.9 s beside the backlog, then 11.6 s, 11.4 s with a frozen node and 9.3 s with a dead lead. All four answers were right. The first lost an attempt, because a mate sealed a window around an owner whose draft was already in use.

## On the star, at 082603f5 with ab446ea4

| Refresh | Lag | 99% had sent their first payload | The last had |
|---|---|---|---|
| 105 s after the start, beside the backlog | 20.4 | | |
| Steady | 9.2, 8.5, 9.2 | 3.8, 2.5, 2.5 | 4.1, 3.7, 4.3 |
| A node frozen 0.5 s after the close | 10.3 | 2.5 | 2.6 |
| A node killed then | 9.0 | 2.6 | 3.5 |
| The lead killed then | 10.6 | 2.7 | 3.0 |
| Beside 25 analysts | 15.3 | 2.6 | 3.2 |
| A zone of 134 nodes frozen 0.5 s after the close | 23.3 | 11.6 | 13.5 |

All but the first were checked. Their counts were within 0.06%, with no false group and no missing window. F1 was 1.0 for plain groups and 0.94 for hard ones. No attempt was lost. The median machine had 3% stolen, one in ten 8%, and the worst 26%.

With the watermarks mended, the median relay had sent its backlog after 115 s and the last after 252 s. On the grid that took the median one 167 s, and eight had not finished after 400 s. Other changes came with that one, so its own gain is not known.

The limit is about 2.55 s, counted as before. These are the phases of the refresh of 8.5 s. A member has finished once one of its replicas has.

| Phase | Half had finished | 90% | The last | Computing | Encoding and sending | Queued for the core | Disk or stolen | Waiting for payloads |
|---|---|---|---|---|---|---|---|---|
| The close | 2.03 | 2.05 | 3.28 | | | | | |
| Sealing and reading | 2.16 | 2.26 | 3.63 | 0.01 | | 0.03 | | |
| People and clocks | 4.40 | 4.46 | 4.61 | 0.15 | 0.01 | 0.08 | 0.01 | 1.98 |
| Index | 4.97 | 4.99 | 5.07 | 0.04 | 0.02 | 0.04 | 0.00 | 0.47 |
| Screen | 5.78 | 5.81 | 6.05 | 0.10 | 0.04 | 0.11 | 0.01 | 0.55 |
| Scale | 6.21 | 6.23 | 6.37 | 0.02 | 0.01 | 0.02 | 0.00 | 0.38 |
| Tucker3 | 6.57 | 6.59 | 6.63 | 0.01 | 0.00 | 0.00 | 0.00 | 0.35 |
| Confirm, with the root's own 0.6 s | 7.81 | 7.83 | 7.86 | 0.04 | 0.01 | 0.03 | 0.00 | 1.15 |
| Describe and name | 7.82 | 7.84 | 8.12 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 |
| Published, and read by the client | | | 8.30, 8.50 | | | | | |

**The last ones were last because of a herd.** Every node opened a link to the root and its partner when the plan came. Those two then spent three seconds on 400 handshakes, saw the close over a second late, and were called silent by half of the cluster.
That cost 1.2 to 1.8 s in two of the steady refreshes, and once a healthy lead was replaced. After the first payload, the last member of a step was mostly 0.1 to 0.4 s behind the median. It was often on a machine that ran a second seat.

In the lost zone, mates were called in at 12 to 18 a second, and 58 more only once the view had their nodes away, 6 s after the fault.

Lost packets explain nothing. The median machine resent 675 of 3.4 million segments, and 597 of those had arrived already.

| 25 analysts' calls, s | Made | Failed | Median | 95% |
|---|---|---|---|---|
| Evidence | 45 | 0 | 1.4 | 2.3 |
| An account | 41 | 0 | 2.1 | 5.5 |
| A search for a word | 32 | 1 | 2.1 | 5.9 |
| A search of a room | 37 | 3 | 2.0 | 17 |
| A query of a room | 52 | 15 | 9.7 | Over 60 |

The rooms are those of the planted groups, so some are very busy. A query of such a room becomes a job for the whole cluster, of 130 to 220 s of CPU, and its spares all differed from the first replicas.

### A mistake in the measurement

On the star a member is handed all of a step's payloads together. The timeline named only the first of their senders, so on the 100 machines the critical path blamed idle machines for seconds of "travel". It now names them all.

## After tuning, at 4b42550c, on busier hosts

This run has [the mends](tuning.md) for the herd and the lost zone, and it was **much slower** than the one before. Its hosts were far busier. The mean machine had 8% stolen against 4%, and one in ten had 16% against 8%.
The detector's and the sums' code had not changed, yet the median member needed 0.71 s of CPU against 0.46. I take the hosts for the cause, but the two builds never ran on the same machines. So the mends' gain is unmeasured, and I cannot rule out a loss.

| Refresh | Lag | The critical path begins at | Members' CPU on it | Members without a core | Payloads on their way |
|---|---|---|---|---|---|
| 90 s after the start, half full | 27.6 | | | | |
| 240 s, with half of the relays still sending their backlog | 28.1 | 14.0 | 1.7 | 4.5 | 6.3 |
| 390 s, with a few still sending it | 16.6 | 7.2 | 1.3 | 4.8 | 2.6 |
| 540 s, likewise | 16.2 | 5.6 | 1.3 | 3.4 | 5.3 |
| A node frozen | 14.3 | 4.0 | 1.7 | 3.9 | 4.2 |
| Beside 25 analysts | 22.1 | 8.4 | 1.7 | 5.2 | 4.1 |
| The lead killed | 18.6 | 2.3 | 1.5 | 5.4 | 8.7 |
| A zone frozen | 38.9 | 14.9 | 1.5 | 6.7 | 15.0 |

All but the first were checked. Their counts were within 0.07%, with no false group and no missing window. F1 was 1.0 for plain groups and 0.87 to 0.99 for hard ones, and the newest reissues of six ranges were exact. No refresh lost an attempt.
The last relay was still a minute behind 636 s after the start.

The limit here is about 2.8 s. These are the phases of the refresh of 16.2 s.

| Phase | Half had finished | 90% | The last | Computing | Encoding and sending | Queued for the core | Disk or stolen | Waiting for payloads |
|---|---|---|---|---|---|---|---|---|
| The close | 2.05 | 2.08 | 2.63 | | | | | |
| Sealing and reading | 3.03 | 3.62 | 5.64 | 0.02 | | 0.01 | | |
| People and clocks | 7.56 | 7.71 | 8.28 | 0.24 | 0.01 | 0.17 | 0.01 | 4.01 |
| Index | 9.53 | 9.56 | 9.68 | 0.06 | 0.02 | 0.08 | 0.01 | 1.77 |
| Screen | 11.83 | 11.92 | 12.17 | 0.20 | 0.05 | 0.23 | 0.02 | 1.80 |
| Scale | 12.57 | 12.65 | 12.78 | 0.02 | 0.01 | 0.04 | 0.00 | 0.64 |
| Tucker3 | 13.06 | 13.10 | 13.30 | 0.01 | 0.00 | 0.01 | 0.00 | 0.45 |
| Confirm | 15.09 | 15.12 | 15.33 | 0.04 | 0.02 | 0.06 | 0.00 | 1.89 |
| Describe and name | 15.11 | 15.16 | 15.53 | 0.01 | 0.00 | 0.01 | 0.00 | 0.00 |
| Published, and read by the client | | | 16.02, 16.21 | | | | | |

The mean machine was idle for 45% of that time. The five machines that held the path longest either had 31% to 40% stolen or ran two seats. A spare that is called in after the first step must read and replay, so it mostly began too late to help.

The analysts' medians were 3.0 s for evidence, 8.0 s for an account, 5.4 s for a word, 13 s for a room's search and 33 s for its query. Ten of 26 queries and three of 66 searches failed.

### A result every 30 s

This followed on the same machines and build, with a new cluster, and **it did not keep up**. The first five lags were 18.8, 17.7, 25.3, 29.3 and 28.1 s, and the sixth was 125.5 s. By then under 40% of the range's messages had come in. It was stopped after 330 s, with
five more periods overdue. No answer was checked, and steady running at this period is still unmeasured.

The three nodes that keep watermarks were again the busiest. One was marked away, and later so were two others whose load had risen meanwhile. I did not profile them. This build also had a bug, since fixed, in reading a slot that was wholly sealed, which stopped one seat once.

### What stood in the way then

- A refresh is still some ten sums in a row, and each waits for the slowest of 400 machines. Members compute for under a second, and wait for the rest.
- On busy hosts more than a tenth of the machines are slow, and a mate that runs a second seat becomes slow itself.
- With 30 s windows, the crew of the watermarks still seems to limit how fast a backlog comes in.
- Hosts differ between runs by more than most changes gain. The next comparison should run both builds in turn on the same machines.

## The questions for a result every 30 s

One machine cannot carry 2,000,000 users, so none of these can be answered there.

1. Do 24 two-core machines keep up with a result every 30 s, through a backlog, analysts and a live event with a node killed at its peak? Is there memory for a mate's seat?
2. Do 400 one-core machines, now that the watermarks have many crews and a backlog is collected? What is their steady lag, and what do a frozen node and a dead lead add?
3. Was the slow run a slow sort? That needs the processors' families, and `benchmarks.sorting` on each.
4. Does `shoal verify` finish within five minutes on eight cores?

## A result every 30 s, at 4992a787

[The performance page](../docs/performance.md#few-large-machines) lists every refresh on 24 machines, and those on 400 are below. The answer to the first two questions is no: both clusters stayed up and rejected nothing, and neither came near its target.

The third is settled. On Zen 4 a key cost 43 to 70 ns with AVX-512 and 10 to 20 without, and on Zen 3 about 12 either way. All 400 machines were Zen 4. But **the sort was not why the slow run was slow**, or not alone:
with it avoided, and the same 8% stolen, the steady lag is 11.6 to 19.4 s. The period and the build differ too, so we cannot say how much of that is the hosts.

### Every refresh on the 400

The hosts took 8% of the mean machine's time, 15% from one in ten, and 34% from the worst. The rows follow each other in time.

| Scene | Lag of each refresh, s |
|---|---|
| The start and the backlog | 31.2, 47.9, 65.8, none, 66.0, none, 97.0, 103.6, 100.0, 104.0, none, none, 35.0, 24.6, 72.7, 59.7 |
| Catching up | 45.8, 36.7, 19.5 |
| Steady | 13.8, 15.3, 19.4, 15.0 |
| A node is frozen, and two steady periods | 16.3, and 11.6, 13.3 |
| The lead is killed, and two steady periods | 14.5, and 14.3, 16.9 |
| Beside 25 analysts | 36.5, 41.1, 38.2 |
| After them, while `shoal verify` fetches | 29.2, 19.7 |
| The event's first 90 s | 17.4, 23.6, 30.6 |
| Its raid, with a node killed in the first period | 35.8, 41.9 |
| Its last 90 s, with 25 analysts in the second period | 89.2, none, 58.5 |
| After the event | 54.0 |
| A zone is frozen while the next refresh is under way | 131.6, by the lead's log. The run then ended, with two more periods due. |

The 26 results between the first row and the last were checked against the truth. Their counts were within 0.14%, and none had a false group or a missing window. F1 was 0.95 to 1.0 for plain groups
and 0.88 to 1.0 for hard ones. One reissue was checked, and was exact. The first row's results were not checked, and the earliest of them listed missing windows while nodes were still starting.
The nine attacks had their alerts after 38 to 124 s, with exactly their members. The raid of 100,000 took 68 s.

Nothing was rejected. Half of the acknowledgements took under 3.5 s, 99% under 13 s, and the slowest 32 s. The largest node took 3.0 GiB. A steady refresh has 41 rounds of payloads, and sends 1.7 GB.

`shoal verify` did not finish. On eight cores, it filled its 24 GB of `TMPDIR` after 251 s.

| 25 analysts' calls | Median and 95%, s | Failed |
|---|---|---|
| The queue | 0.3, 1.5 | 1 of 35 |
| Evidence | 1.9, 6.4 | 0 of 21 |
| An account | 49, over 60 | 11 of 31 |
| A search for a word | 53, over 60 | 15 of 40 |
| A search of a room | 53, over 60 | 19 of 28 |
| A query of a room | Over 60 | 24 of 29 |

### The table

This is a steady refresh of 16.9 s on 400 machines, with nothing else running beside it. **The limit is about 2.9 s**: the grace, 0.82 s for the members' CPU spread over 400 cores, and 0.1 s to move 4.2 MB in and out of each machine.
So it took nearly six times the limit, and the best took four. The uses are the mean seconds of the first 90% of members to finish each phase.

| Phase | Half had finished | 90% | The last | Computing | Encoding and sending | Queued for the core | Disk or stolen | Waiting for payloads |
|---|---|---|---|---|---|---|---|---|
| The close | 2.04 | 2.08 | 2.37 | | | | | |
| Sealing and reading | 2.28 | 2.45 | 4.98 | 0.02 | | 0.01 | | |
| People | 7.00 | 7.11 | 7.20 | 0.17 | 0.02 | 0.17 | 0.01 | 4.33 |
| Clocks and counting | 7.45 | 7.73 | 8.53 | 0.25 | 0.00 | 0.16 | 0.01 | 0.00 |
| Index | 9.14 | 9.18 | 9.38 | 0.04 | 0.02 | 0.06 | 0.01 | 1.54 |
| Screen | 11.10 | 11.19 | 11.70 | 0.12 | 0.05 | 0.18 | 0.02 | 1.58 |
| Scale | 12.77 | 12.83 | 12.94 | 0.02 | 0.01 | 0.05 | 0.00 | 1.57 |
| Tucker3 | 13.35 | 13.38 | 13.52 | 0.01 | 0.00 | 0.01 | 0.00 | 0.55 |
| Confirm | 15.76 | 15.80 | 15.87 | 0.04 | 0.02 | 0.06 | 0.00 | 2.28 |
| Describe and name | 15.79 | 15.85 | 16.10 | 0.01 | 0.00 | 0.01 | 0.00 | 0.00 |
| Published, and read by the client | | | 16.79, 16.93 | | | | | |
| In all | | | | 0.68 | 0.12 | 0.71 | 0.05 | 11.85 |

From the close to the result, the mean machine was idle for 47% of the time. It spent 19% in the node's own process and 4% in its relay, and 7% was stolen.

**Members waited for the last ones, which were on slower machines or had more work.** The critical path began at 4.8 s, with the last seat to be read. It then had 1.6 s of members' CPU, 5.5 s of members without a core, and 4.3 s of payloads on their way.
One machine that ran two seats held 3.4 s of it. The next three held 3.1 s, and had 36% to 48% stolen.

| A single request on 400 machines, s | Median | The slowest 1% |
|---|---|---|
| An acknowledgement | 3.5 | 12.7 |
| The queue | 0.3 | 2.4 |
| Evidence | 1.9 | 7.0 |
| An account or a search | 49 to 53 | Over 60 |
| A query of a room | Over 60 | Over 60 |

On 24 machines the time goes elsewhere. This is their median steady refresh, of 23.0 s, with 26 million messages and a reissue beside it. The limit is 6.1 s as the report counts it, with one core for each machine, and 4.0 s with both.

| Phase | Half had finished | 90% | The last | Computing | Encoding and sending | Queued for a core | Disk or stolen | Waiting for payloads |
|---|---|---|---|---|---|---|---|---|
| The close | 2.03 | 2.06 | 2.11 | | | | | |
| Sealing and reading | 6.86 | 9.30 | 12.51 | 0.06 | | 0.05 | | |
| People, clocks and counting | 15.55 | 15.77 | 16.11 | 1.08 | 0.02 | 0.50 | 0.03 | 6.99 |
| Index | 16.47 | 16.49 | 16.49 | 0.12 | 0.03 | 0.12 | 0.02 | 0.60 |
| Screen | 18.53 | 18.65 | 18.78 | 0.40 | 0.09 | 0.51 | 0.26 | 0.80 |
| Scale and Tucker3 | 19.83 | 19.86 | 19.88 | 0.05 | 0.01 | 0.08 | 0.00 | 1.14 |
| Confirm | 21.54 | 21.57 | 21.61 | 0.10 | 0.02 | 0.19 | 0.00 | 1.39 |
| Published, and read by the client | | | 22.57, 22.99 | | | | | |

**Those machines were busy.** The node's own process took 0.79 of a core, and all work 1.43 of the two. Sealing, reading and every payload go through that process, so the path had 9.4 s of payloads on their way.
In a rough profile of one node, merging the backlog's late records was the largest part. [Cheaper ingest](cheaper-ingest.md) follows that up.

### What only these runs showed

- **A refresh that outlasts its period leaves no time for anything else.** The analysts' calls doubled a refresh's own time, to 27 s and more. Refreshes then ran back to back, and the median search took 50 s. With a result every 150 s it had taken 2 to 13.
- **Measuring clocks grows through each quarter hour.** A member's CPU for it rose from 0.05 s just after one tile's end to 0.36 s at the next, and then fell again. The bytes of names and clocks rose from 50 to 220 MB. We did not find the line.
- **A partly filled range is dear.** Three ranges of 2 to 7 million messages sent 0.6 to 1.4 GB of evidence, where a full one sends 0.14, and confirming took 11 to 14 s. They began in time that only the quickest relays' backlog had reached.
  We take that ragged edge to make chance components, but did not test it.
- **One seat stalled a refresh for 53 s.** Its node was starved, and took 59 s to read. Both mates that were called in were shedding work, and never began. Two failures then ended all calls for that seat. That has since been [mended](hedging.md), and not run again.
- **A finished analysis was thrown away.** In the event, one lead had analysed and named its result at 47.9 s, just as another took over. The attempt was over, so the new lead could not join it, and the lag was 89 s.
- **Nodes that start beside a backlog start slowly.** Ten were still down after a minute. One, whose relay took over a third of its core and whose host a third of the rest, was ready after 207 s.
- **`shoal verify` ran out of disk.** It had fetched some 90,000 objects, and failed after 251 s with 24 GB in `TMPDIR`. The manual had promised 9 GB.

### Mistakes in the measurement

We expected the 24 machines to take their backlog in five minutes. At 7 minutes it was a quarter in, so we started the relays again without it, and their ranges were never full before the event. That is probably why one result's count was 0.3% short. We did not wait to see the last two, which were 8% short, made whole.
On the 400, the lost zone came too soon after the event to be read by itself, and the frozen node happened to be the starved one. Neither run repeated the 150 s period, which would have told the hosts from the build.

## What stood in the way at 4992a787

1. A refresh has 41 rounds, and most wait for the slowest of 400 machines. A member works for 0.8 s and waits for 12. Mates do not cure it, since a machine with two seats is itself the slowest.
2. At 15 s a refresh already takes half of its period, so a backlog, analysts or an event each push it past the whole.
3. [The event](live-event.md#on-real-machines) adds over 20 rounds, and takes Tucker3 and confirming from 3 s to 12.
4. On large nodes, the node's own process limits both intake and the refresh.
5. Measuring clocks is up to a third of a member's CPU, late in a quarter hour.

## Why measuring clocks grew

An interim version measures the clocks from the last tile's end, so the last one of a quarter hour measures 30 slots. We saved what one real node of 5,000 users read for that refresh, with 400 relays and their own times, and replayed it.
**Its table of clocks took a few tens of ms, and not 360, so no small run had shown the cause.** Every relay that has a close vote is a suspect, and each suspect got a verdict, in Python, slot by slot. That lane had 9 close votes, from the messages that the range's end cuts.
But the suspects are the whole team's. At one range's end, 20,000 users gave 14 such votes by 12 relays, and 80,000 gave 89 by 61. So at 2,000,000 users nearly every relay should be one.
With all 400 made suspects, the replay took 0.16 to 0.34 s, depending on the machine's load, and half of that for 15 slots. That is what the real machines had shown.

Each row below is one change by itself, on that replay with 400 suspects. Old and new ran in turn three times, and each figure is the best of 15 or more. The machine was busy, which doubled some runs. Every run gave the same table and the same counts.

| Change | Measures | Before | After |
|---|---|---|---|
| Only relays that were off, or are listed, get a verdict. One on any other can neither add an entry nor end one. | Each seat's ms for the table | 175, 165, 164 | 22, 10, 11 |
| A seat joins its readings once, and not after each slot. The kinds of votes are plain integers. | Its ms for counting, with the clocks | 174, 85, 89 | 139, 75, 86 |
| The tally travels as five columns. As rows, its 60-bit keys lay between small counts and packed badly. | KB in each payload of the round | 119 | 29 |
| | A reducer's ms to merge 20 of them | 16, 15, 22 | 9, 16, 19 |

The second row's gain and the last are within the noise. What is left of counting is flat: the largest part is the native search for majorities, at an eighth.

**Close votes also explain the nine more hops.** Over 5,000 of them did not travel with the first word, and the team then counted them in three rounds. That limit was set for small teams, where a round takes a few ms. By the figures above,
400 lanes have 2,000 to 4,000 in steady running, and an event or a late relay adds more. The limit now grows with the lanes beyond 50, to 40,000 at 400. Counting 5,000 drawn votes took each seat 27 to 37 ms, and 38,600 took 110 to 133 ms and 0.5 MB,
against the 3 s that the hops had cost. We did not count the close votes of a real backlog, and a seat with over 5,000 of its own still sends the team the long way.

| Not built | Why |
|---|---|
| Sending only the suspects' rows | No seat knows the suspects before the round, and a further round costs more than the bytes. |
| Stopping once a recount changes nothing | The first recount is the one that distrusts wrong clocks, so it nearly always changes something. |
| Anything else that grows with the lanes | We replayed a plain seat, a reducer and the root from a team of 400 with 1,000 users each. They took 125, 153 and 383 ms, with flat profiles but for the root's tail. |

## Small clusters became slower

We expected ten fewer hops to make a small cluster quicker too. [Timed in turn with release 0.6.0](../docs/performance.md#beside-release-060), eight nodes took 1.37 to 1.53 s where they had taken 0.99 to 1.37.
Confirming rose from 0.39 to 0.44 s to 0.59 to 0.68, and describing fell by about 0.07. That fits the root's tail, which saves only waits, and on one quiet machine there are none. We did not test that by turning it off.

The larger loss is the CPU before the close, which we had not compared since the index for searches was added. We did not find its cause. The benchmark replays a period in seconds and then waits until the nodes are idle, so it counts all their background work.
Our first comparison ran five benchmarks at once with a time limit that suited 0.6.0, so five of 0.7.0's runs were stopped.

## The questions for the release

One machine cannot carry 2,000,000 users, and has no disk that loses what was not synced, so none of these can be answered there. Six small machines first prove the scripts.

1. With a result every 150 s, what is the lag of the release itself on 400 machines, when steady, with each fault and beside analysts? Only earlier builds have run at that period.
2. After a power cut of all 400 and of etcd, does the cluster come back by itself? Is all that it acknowledged still there, and do versions only move forward?
3. With a result every 30 s, what have the faster reads and cheaper clocks gained? What does a lost zone cost in steady running, and does `shoal verify` now finish?
4. Does the cluster carry the event for its whole 15 minutes, with a node killed at its peak?
5. What is the steady lag of 24 two-core machines with a result every 150 s and full ranges?

## The release with a result every 150 s

This ran before the release's last changes to searches, clocks and Tucker3's tail. All 400 machines were Zen 5, and their hosts were quiet. Over the steady periods they took 2% of the mean machine's time, 4% from one in ten, and 31% from the worst.
The nodes' data were on disks that can lose what was not synced. The median relay had sent its backlog after 223 s, and the last after 369 s.

| Seconds after the start | Scene | Lag | Stolen in that refresh: the mean machine, one in ten, and the worst |
|---|---|---|---|
| 120 | The backlog, half in | 38.1 | 4%, 8%, 21% |
| 270 | The backlog's end | 21.2 | 3%, 6%, 36% |
| 420 | Steady | 13.2 | 3%, 7%, 38% |
| 570 | Steady | 12.2 | 3%, 6%, 42% |
| 720 | Steady | 9.7 | 3%, 7%, 32% |
| 870 | A node is frozen | 11.0 | 2%, 5%, 44% |
| 1,020 | The lead is killed | 11.1 | 2%, 5%, 32% |
| 1,170 | Beside 25 analysts | 51.9 | 2%, 5%, 26% |
| 1,320 | A zone is frozen, with one of etcd's members | 31.7 | 3%, 7%, 27% |
| 1,470 | Steady, 108 s after that zone's return | 14.9 | 3%, 7%, 25% |
| 1,620 | 34 s after the power came back | 80.5 | 4%, 11%, 38% |
| 1,770 | The last nodes are returning | 28.0 | 2%, 5%, 32% |
| 1,920 | Beside the cut's reissues | 14.6 | 3%, 7%, 45% |

The first two were not checked, but their reissues were exact. The one after the power cut is [below](#a-power-cut-of-all). The other ten were within 0.05% of the truth, with no false group and no missing window.
F1 was 1.0 for plain groups and 0.93 to 1.0 for hard ones. No attempt was lost, and none of 2.9 billion sightings was rejected.

This is the steady refresh of 12.2 s. **The limit is about 2.7 s**: the grace, 0.61 s for the members' CPU spread over 400 cores, and 0.1 s to move 3.9 MB in and out of each machine. So it took four and a half times the limit.

| Phase | Half had finished | 90% | The last | Computing | Encoding and sending | Queued for the core | Disk or stolen | Waiting for payloads |
|---|---|---|---|---|---|---|---|---|
| The close | 2.06 | 2.10 | 2.26 | | | | | |
| Sealing and reading | 2.22 | 2.37 | 2.86 | 0.02 | | 0.05 | | |
| People, clocks and counting | 4.49 | 4.60 | 5.06 | 0.17 | 0.01 | 0.16 | 0.01 | 1.89 |
| Index | 5.76 | 5.79 | 5.88 | 0.05 | 0.02 | 0.06 | 0.00 | 1.11 |
| Screen | 7.17 | 7.22 | 7.44 | 0.15 | 0.06 | 0.18 | 0.01 | 1.01 |
| Scale | 8.12 | 8.15 | 8.22 | 0.02 | 0.01 | 0.04 | 0.00 | 0.85 |
| Tucker3 | 8.69 | 8.72 | 8.81 | 0.01 | 0.00 | 0.01 | 0.00 | 0.55 |
| Confirm | 10.58 | 10.61 | 10.98 | 0.05 | 0.02 | 0.06 | 0.00 | 1.75 |
| Describe and name | 10.60 | 10.65 | 11.54 | 0.02 | 0.00 | 0.01 | 0.00 | 0.00 |
| Published, and read by the client | | | 12.02, 12.22 | | | | | |
| In all | | | | 0.49 | 0.12 | 0.57 | 0.02 | 7.16 |

The mean machine was idle for 48% of that time. The critical path had 1.3 s of members' CPU, 4.0 s of members without a core, and 3.6 s of payloads on their way.
Of the five machines that held it longest, three had 33% to 42% stolen, one ran two seats, and one had nearly twice the median member's CPU. **So quiet hosts do not bring the lag near its target**, because among 400 machines a few are always slow.

| A single request, s | Made | Failed | Median | 95% | 99% |
|---|---|---|---|---|---|
| An acknowledgement, from the first steady result until the lead was killed | | 0 | 1.2 | | 3.4 |
| The queue | 34 | 0 | 0.2 | 0.7 | 1.6 |
| Evidence | 22 | 0 | 2.1 | 5.9 | 8.9 |
| An account | 23 | 0 | 5.9 | 17 | 19 |
| A search for a word | 32 | 0 | 11 | 41 | 44 |
| A search of a room | 43 | 13 | 26 | Over 60 | Over 60 |
| A query of a room | 25 | 10 | 46 | Over 60 | Over 60 |

Beside the analysts, 90% of the seats had begun after 2.7 s and the last after 42 s. Four neighbours on the ring were then short of CPU, so those seats' mates were no help. In the lost zone, the first sum ended only after 18 s, and each later phase took about twice as long as usual.

### A power cut of all

All 400 nodes, their relays and the three members of etcd lost power within two seconds, 96 s into a window, and every write that was not synced was dropped. They were started again 20 s later, with no other command.
Each relay carried on from 2 s before its oldest line that had no acknowledgement, which for most was 3 to 6 s before the cut. So older lines were not sent again, and a loss among them would have shown. A loss in those last seconds would not have.

- **Nothing was lost.** The reissue of a range that has the whole window and the outage counted exactly the truth's 45,029,848 messages. The newest version of the range before it was 3 short, and said that relays were behind. The run ended before its next.
- **Versions only moved forward.** A client asked a random node for the latest version about once a second, and never got an older one. Afterwards all 29 versions were read again, and none had changed. Coverage gave the outage as 29 s.
- **It took three and a half minutes until every node was up.** 95% were ready 16 s after the power came back, but the others took up to 125 s with no idle time on their cores. One more was killed, probably for want of memory, and came back by itself.
- Some of the slow ones were crew mates, so the first result came after 80 s, had 95.4% of its messages, and listed 25 windows as missing. Its first reissue had no missing window, and its second came 270 s after the period's end. Some relays waited 155 s for an acknowledgement.

We did not profile the slow nodes. Three that we looked at had about 17% stolen. The other nodes logged 64,000 failed reads of lanes and 10,000 refused links, so we suspect that a node which is late is then kept late by its callers' handshakes.
The machines did not really boot again, so their boot ids stayed the same.

The trial on six machines found a fault in the driver: it had not synced the host's folder after copying it, so the cut emptied `node.json`. An operator's copy is open to the same for its first minute or so.

## The release with a result every 30 s

This ran on the release's own source, on 400 other Zen 5 machines. The 24 two-core machines were not run again, for want of time, so the fifth question had to wait for [a run of its own](#the-release-on-24-machines).

This is a steady refresh of 13.9 s, beside a median of 14.0. **The limit is about 2.7 s**: the grace, 0.64 s for the members' CPU spread over 400 cores, and 0.1 s to move 4.0 MB in and out of each machine. So it took five times the limit.
The uses are the mean seconds of the first 90% of members to finish each phase.

| Phase | Half had finished | 90% | The last | Computing | Encoding and sending | Queued for the core | Disk or stolen | Waiting for payloads |
|---|---|---|---|---|---|---|---|---|
| The close | 2.07 | 2.11 | 2.40 | | | | | |
| Sealing and reading | 2.31 | 2.51 | 2.97 | 0.02 | | 0.02 | | |
| People | 5.09 | 5.17 | 5.31 | 0.15 | 0.01 | 0.15 | 0.01 | 2.40 |
| Clocks and counting | 5.19 | 5.32 | 5.81 | 0.06 | 0.00 | 0.04 | 0.00 | 0.00 |
| Index | 6.90 | 6.94 | 7.01 | 0.05 | 0.02 | 0.07 | 0.00 | 1.54 |
| Screen | 9.26 | 9.32 | 9.58 | 0.13 | 0.06 | 0.22 | 0.02 | 1.93 |
| Scale | 10.07 | 10.11 | 10.22 | 0.02 | 0.01 | 0.05 | 0.00 | 0.71 |
| Tucker3 | 10.61 | 10.65 | 10.70 | 0.01 | 0.00 | 0.01 | 0.00 | 0.52 |
| Confirm | 12.60 | 12.64 | 12.83 | 0.05 | 0.02 | 0.08 | 0.00 | 1.83 |
| Describe and name | 12.64 | 12.70 | 13.29 | 0.02 | 0.00 | 0.01 | 0.00 | 0.00 |
| Published, and read by the client | | | 13.70, 13.88 | | | | | |
| In all | | | | 0.51 | 0.12 | 0.65 | 0.03 | 8.93 |

From the close to the result, the mean machine was idle for 45% of the time. It spent 20% in the node's own process and 4% in its relay, and 3% was stolen.

**The last ones were on machines with no idle time.** The critical path had 1.6 s of members' CPU, 3.9 s of members without a core, and 5.1 s of payloads on their way. One machine held 4.6 s of it.
That one had 13% stolen, and its member needed 1.5 s of CPU where the median needed 0.6. Three of the next four ran two seats.

| A single request, s | Median | The slowest 1% |
|---|---|---|
| An acknowledgement, when steady | 1.7 | 6.2 |
| One in the event | 3.8 | 11 |
| The queue, among 25 analysts | 0.4 | 4.6 |
| Evidence | 3.0 | 12 |
| An account | 22 | 36 |
| A search | 38 to 44 | Over 60 |
| A query of a room | Over 60 | Over 60 |

### Its checks

Every first result was checked against the truth. The first eight lacked some of the backlog, and called no relay complete. The earliest also listed missing windows, and three that had under a third of their messages each had two false groups.
The other 56 were within 0.11%, and none had a false group or a missing window. F1 was 0.96 to 1.0 for plain groups and 0.88 to 1.0 for hard ones. Two reissues were checked, and were exact.
All 31 attacks were found with exactly their members. Their alerts came after 35 to 200 s, with a median of 65 s, and that of the raid of 100,000 after 99 s.

None of 4.4 billion sightings was rejected, and the largest node took 3.3 GiB. A steady refresh sends 1.6 GB.

| Acknowledgements, s | Half | 99% | The slowest |
|---|---|---|---|
| Steady | 1.7 | 6.2 | 7.5 |
| In the event | 3.8 | 11 | 117 |

`shoal verify` agreed with a version of 45 million messages, in every count and member. On eight cores it took 296 s, of which 90 were for fetching, with 19 GB of `TMPDIR` and about 15 GB of memory. The way that it unites late copies has changed since, and was not timed again.

### What the last changes gained

The run at 4992a787 had other machines, with older cores and more stolen time, so these are not clean comparisons.

| Change | Measure | Then | Now |
|---|---|---|---|
| Cheaper clocks | A member's CPU for clocks and counting, in the two tables' refreshes | 0.25 s | 0.06 s |
| | The median steady lag | 14.7 s | 14.0 s |
| Searches and accounts wait for no refresh | The median account | 49 s | 22 s |
| | Failed searches and accounts | 45 of 99 | 9 of 54 |
| | **The lag beside the analysts** | 37 to 41 s | 52 to 65 s |
| The root finishes a larger tail | Rounds in the event | 63 to 68 | 41 in 7 of the first 14 refreshes, and 59 or 63 in all others |
| A smaller `verify` | Its `TMPDIR` | Over 24 GB | 19 GB |

So the analysts' gain seems to be paid for in lag. In two of their refreshes, the last seat began 11 and 15 s after most.

The faults cost more than with a result every 150 s. With the frozen node, one payload on the critical path was on its way for 4.2 s. With the dead lead one took 8.4 s, and a reissue ran beside it. We did not find why.
With the lost zone, one more node was marked down, three lanes had too few nodes to save, and no result came until 35 s after the zone was back.

### The whole event

The answers held for all 15 minutes, and the lag did not. For six minutes a refresh took about one period, so lag stayed between 21 and 37 s. The raid's first refresh took 980 s of CPU and sent 5.2 GB. From then on refreshes took longer than their period, and began late.
This is one of 85.8 s near the end, with 87 million messages. Its limit is 3.4 s.

| Phase | Half had finished | 90% | The last | Computing | Encoding and sending | Queued for the core | Disk or stolen | Waiting for payloads |
|---|---|---|---|---|---|---|---|---|
| Waiting for the refresh before | 26.38 | 26.45 | 26.89 | | | | | |
| Sealing and reading | 26.59 | 26.84 | 39.16 | 0.02 | | 0.05 | | |
| People, clocks and counting | 42.61 | 42.81 | 43.59 | 0.38 | 0.02 | 0.69 | 0.04 | 14.79 |
| Index, screen and scale | 51.69 | 51.84 | 52.06 | 0.33 | 0.11 | 0.87 | 0.09 | 7.57 |
| Tucker3 | 56.77 | 56.88 | 71.92 | 0.07 | 0.01 | 0.08 | 0.01 | 4.89 |
| Confirm | 81.27 | 81.38 | 81.66 | 0.19 | 0.06 | 0.42 | 0.02 | 23.66 |
| Describe and name | 82.57 | 82.71 | 83.48 | 0.07 | 0.01 | 0.09 | 0.00 | 1.12 |
| Published, and read by the client | | | 85.48, 85.80 | | | | | |

The mean machine was still idle for 26% of that time. One held 17.7 s of the critical path, nearly all of it in payloads on their way. Its node's own process took 59% of the core, against 25% on the mean machine, and its calls to etcd timed out.
Status had it comparing stored objects with the ledger for most of the last eight minutes, and its relay fell 257 s behind. We did not profile it.

### Every refresh

A period that is not listed had no result.

| Seconds after the start | Scene | Lag | Rounds | Stolen in that refresh: the mean machine, one in ten, and the worst |
|---|---|---|---|---|
| 30 | The backlog | 62.3 | 56 | 4%, 8%, 20% |
| 60 | The backlog | 59.4 | 41 | 5%, 9%, 24% |
| 90 | The backlog | 61.7 | 41 | 5%, 8%, 27% |
| 120 | The backlog | 89.5 | 50 | 5%, 8%, 25% |
| 240 | The backlog | 58.7 | 50 | 6%, 8%, 41% |
| 270 | The backlog | 52.6 | 50 | 6%, 9%, 39% |
| 300 | The backlog | 46.1 | 50 | 5%, 8%, 41% |
| 330 | The backlog | 50.9 | 50 | 5%, 8%, 37% |
| 360 | The backlog | 48.5 | 41 | 6%, 8%, 33% |
| 390 | The backlog | 33.7 | 41 | 6%, 9%, 32% |
| 420 | The backlog | 17.0 | 41 | 7%, 11%, 37% |
| 450 | Steady | 14.8 | 41 | 6%, 13%, 24% |
| 480 | Steady | 17.1 | 41 | 4%, 11%, 25% |
| 510 | Steady | 16.6 | 41 | 7%, 12%, 17% |
| 540 | Steady | 14.1 | 41 | 5%, 12%, 27% |
| 570 | Steady | 13.9 | 41 | 3%, 10%, 25% |
| 600 | Steady | 14.7 | 41 | 4%, 10%, 27% |
| 630 | Steady | 13.2 | 41 | 3%, 7%, 25% |
| 660 | Steady | 12.8 | 41 | 3%, 6%, 23% |
| 690 | Steady | 11.6 | 41 | 3%, 8%, 27% |
| 720 | Steady | 10.9 | 41 | 3%, 7%, 24% |
| 750 | A node is frozen | 17.1 | 41 | 3%, 7%, 30% |
| 780 | Steady | 12.5 | 41 | 3%, 7%, 31% |
| 810 | Steady | 12.3 | 41 | 3%, 9%, 30% |
| 840 | The lead is killed | 21.8 | 41 | 3%, 8%, 31% |
| 870 | Steady | 15.4 | 41 | 4%, 9%, 39% |
| 900 | Steady | 15.5 | 41 | 3%, 8%, 33% |
| 960 | After the lost zone | 47.0 | 41 | 5%, 7%, 26% |
| 990 | After the lost zone | 30.0 | 41 | 5%, 7%, 25% |
| 1,020 | Steady | 14.6 | 41 | 6%, 11%, 17% |
| 1,050 | Steady | 13.8 | 41 | 3%, 10%, 23% |
| 1,080 | 25 analysts | 52.3 | 41 | 5%, 10%, 22% |
| 1,110 | 25 analysts | 60.3 | 41 | 5%, 9%, 30% |
| 1,140 | 25 analysts | 64.6 | 41 | 5%, 8%, 33% |
| 1,200 | `verify` fetches | 23.8 | 41 | 5%, 10%, 29% |
| 1,230 | `verify` fetches | 21.5 | 41 | 4%, 10%, 38% |
| 1,260 | `verify` fetches | 19.0 | 41 | 6%, 12%, 22% |
| 1,290 | `verify` fetches | 14.2 | 41 | 3%, 10%, 33% |
| 1,320 | Steady | 17.5 | 41 | 4%, 9%, 36% |
| 1,350 | The event | 20.7 | 41 | 5%, 12%, 46% |
| 1,380 | The event | 23.3 | 41 | 5%, 12%, 30% |
| 1,410 | The event | 29.0 | 63 | 5%, 11%, 32% |
| 1,440 | The event | 30.8 | 63 | 7%, 13%, 33% |
| 1,470 | The event | 33.1 | 63 | 5%, 11%, 33% |
| 1,500 | The event | 27.3 | 41 | 6%, 12%, 36% |
| 1,530 | The event | 31.3 | 41 | 5%, 12%, 28% |
| 1,560 | The event | 33.2 | 41 | 6%, 10%, 28% |
| 1,590 | The event | 24.2 | 41 | 6%, 11%, 28% |
| 1,620 | The event | 25.1 | 41 | 5%, 12%, 34% |
| 1,650 | The event | 26.1 | 63 | 6%, 12%, 26% |
| 1,680 | The event | 37.0 | 63 | 6%, 11%, 22% |
| 1,710 | The event | 30.6 | 63 | 7%, 11%, 25% |
| 1,740 | The event | 49.3 | 63 | 6%, 11%, 27% |
| 1,770 | Its raid, and a kill | 67.5 | 59 | 6%, 10%, 27% |
| 1,830 | The event | 53.0 | 59 | 6%, 10%, 31% |
| 1,860 | The event | 81.4 | 59 | 6%, 9%, 27% |
| 1,920 | The event | 102.2 | 59 | 7%, 10%, 24% |
| 2,070 | The event | 56.7 | 59 | 6%, 11%, 28% |
| 2,100 | The event | 85.8 | 59 | 6%, 10%, 31% |
| 2,130 | The event | 98.7 | 59 | 6%, 10%, 28% |
| 2,160 | The event | 106.1 | 59 | 6%, 9%, 29% |
| 2,250 | After the event | 105.1 | 59 | 5%, 8%, 28% |
| 2,340 | After the event | 47.2 | 59 | 6%, 10%, 31% |
| 2,370 | After the event | 76.6 | 59 | 5%, 8%, 34% |

## The release on 24 machines

The fifth question was still open: what is the steady lag of 24 two-core machines with a result every 150 s and full ranges? One machine cannot carry their 2,000,000 users.
A backlog never came in there, so this run has none, and its ranges fill from live traffic in 15 minutes. The relays have 48 one-core machines of their own.

**The five full ranges took 15.8, 20.0, 22.9, 19.7 and 24.1 s, against a target of 10.** [The performance page](../docs/performance.md#few-large-machines) has every refresh, its stolen time and the checks. The run was at 4f1e8540 with seed 7103, and took 52 core-hours.

- The refresh of 22.9 s used 143 s of CPU. With the grace, its limit is about 4.6 s on 48 cores. Its critical path had 3.5 s of members' CPU, 5.4 s of members without a core, and 8.4 s of payloads on their way.
- The load is uneven. In that refresh the mean machine had 0.74 of a core idle, while the one that held the path longest had 0.02. Status named mostly the same few nodes as falling behind on saving.
- Stolen time is not the whole cause, since no machine lost more than 11% of a core in that refresh.
- In four of the last six refreshes, another node took over from the lead, although no fault was injected. In two, a seat gave way for want of memory. We did not find what either cost.
- Release 0.5.0 took 9.2 to 11.3 s on such machines, and 12.6 to 19.5 s on busier hosts. The two have not run on the same ones.

## The questions about processes

The tables above say that members wait, but not for whom. One machine has no slow hosts and no tunnels, and its nodes have a tenth of the peers, so these need the 400.

1. In a refresh the mean machine is 55% busy, yet its member uses 0.6 s. Which processes use the rest, on the mean machine and on those that hold the critical path?
2. What does the node's own process do in the backlog, when steady, in the event and beside analysts? Which steps hold its event loop for over 50 ms?
3. What are the 41 rounds, and the event's 59? Is a payload's time on its way spent in the sender's loop, on the link, or in the receiver's loop?
4. What is the lag if all but the seats and the node's process run only on an idle core? And if the seats outrank the node's process too, or it outranks them?

## Processes and rounds, at 0e4d2885 with a trial courier

This ran on 400 one-core machines with Debian's Python 3.11.2, 2,000,000 users, a result every 30 s and seed 90418, with `--probe --profile 6`. It took 206 core-hours. Sampling and py-spy took 1.4% of each core.
The build had a first courier, which is a process that carries a refresh's payloads past the node's loop, and took five variants in turn. They replaced the fourth question's experiments, which were not run.
All 28 results after the backlog were within 0.11% of the truth, with no false group. The raid's 100,000 accounts were found exactly, and none of 2.4 billion sightings was rejected.

| Variant, each with those above it | Steady lags, in order of time | With the raid |
|---|---|---|
| As 0e4d2885 | 11.7, 9.6, 10.7 | 30.8 |
| The courier | 10.8, 10.0, 9.7 | 32.4 |
| Slow nodes do not reduce | 11.2, 9.6, 9.8, 9.2 | 30.6 |
| Fewer mates are called in | 11.5, 10.3, 8.4, 10.2 | |
| The seat and the courier have a niceness of -8 | 9.9, 9.7, 7.2, 16.5 | |

That leaves out the script's first two, of 18.6 and 15.5 s, in which backlog was still coming in. The variants differ by less than their own spread. In the refresh of 16.5 s one seat had read only after 9.9 s.
The event lasted only 150 s, so its ranges had at most 54 million messages. Beside 25 analysts the lags were 44.5 and 28.9 s, and the next was 41.8.

This is the first variant's median refresh, of 10.7 s. **The limit is about 2.7 s**: the grace, 0.58 s for the members' CPU spread over 400 cores, and 0.1 s to move 3.9 MB in and out of each machine.

| Phase | Half had finished | 90% | The last | Computing | Encoding and sending | Queued for the core | Disk or stolen | Waiting for payloads |
|---|---|---|---|---|---|---|---|---|
| The close | 2.03 | 2.06 | 2.27 | | | | | |
| Sealing and reading | 2.21 | 2.33 | 2.78 | 0.02 | | 0.01 | | |
| People, clocks and counting | 4.33 | 4.52 | 4.96 | 0.20 | 0.01 | 0.12 | 0.01 | 1.76 |
| Index | 5.32 | 5.35 | 5.60 | 0.04 | 0.02 | 0.05 | 0.00 | 0.83 |
| Screen | 6.79 | 6.81 | 7.22 | 0.12 | 0.05 | 0.15 | 0.01 | 1.13 |
| Scale | 7.72 | 7.74 | 7.86 | 0.02 | 0.01 | 0.03 | 0.00 | 0.86 |
| Tucker3 | 8.05 | 8.07 | 8.13 | 0.01 | 0.00 | 0.01 | 0.00 | 0.32 |
| Confirm | 9.70 | 9.72 | 9.74 | 0.05 | 0.02 | 0.04 | 0.00 | 1.54 |
| Describe and name | 9.72 | 9.75 | 10.27 | 0.01 | 0.00 | 0.01 | 0.00 | 0.00 |
| Published, and read by the client | | | 10.50, 10.72 | | | | | |

Its critical path had 1.3 s of members' CPU, 3.3 s of members without a core, and 2.8 s of payloads on their way. The machine that held it longest had 34% stolen, and the next ran two seats.

### Which processes

These are shares of a core, from the close to the result unless the column says otherwise. About 6% is in no process's count. The machines' own daemons include the tunnel, which outranks all of Shoal. Niceness does work among Shoal's processes there.

| Process | Steady | Between those | The five longest on the path | The backlog | Beside analysts | With the raid |
|---|---|---|---|---|---|---|
| The node's own | 15% | 12% | 18% | 26% | 33% | 18% |
| The machine's own daemons | 11% | 8% | 12% | 16% | 12% | 13% |
| The seat | 8% | 0% | 10% | 2% | 2% | 4% |
| The row index's children | 2% | 10% | 1% | 5% | 8% | 12% |
| Searches' children | | | | | 5% | |
| The relay | 3% | 3% | 5% | 12% | 3% | 5% |
| The courier and spare seats | 2% | 1% | 4% | 2% | 1% | 2% |
| Stolen | 2% | 2% | 8% | 7% | 6% | 4% |
| Idle | 49% | 57% | 32% | 22% | 22% | 35% |

- **The row index costs 2.1 s in each steady period, against the seat's 0.58 s.** For minutes after the backlog it cost 6.2 s.
- The node's loop used 3.4 s of a period just after the backlog and 6.7 s in it. About 40% of the second is outside any task, in the loop itself, TLS and sockets.
- Few steps hold the loop for 50 ms of CPU. Most of them are collections of garbage, which take 80 to 140 ms on about 90 nodes in each period. Beside analysts, scans of lanes on the loop take 57 ms each, and their threads have the node's priority.
- In the backlog, half of the lag comes before the first round. The median seat had read after 3.4 s, and the last after 10 to 12 s. With the raid the last took 9 to 17 s.

### Which rounds

These are the means of seven steady refreshes, of all variants. The times are the critical path's milliseconds, and each includes the work that leads up to the round.

| Rounds | Hops | Their shape | Payloads | MB | CPU | Without a core | On their way |
|---|---|---|---|---|---|---|---|
| Three exchanges for people | 9 | Through 19 heads | 3,330 | 78 | 408 | 735 | 344 |
| The index's keyed sum | 4 | Through 344 reducers | 26,330 | 254 | 132 | 255 | 348 |
| The screen's | 4 | The same | 26,330 | 1,006 | 158 | 355 | 486 |
| The scale's | 4 | The same | 26,330 | 80 | 63 | 247 | 297 |
| Tucker3 | 6 | To the root, to 35 helpers and back, and to all | 868 | 14 | 75 | 119 | 55 |
| Two rounds of confirming | 8 | Through 121 sharers | 18,560 | 112 | 148 | 354 | 285 |
| The tail | 4 | To the root and to all | 793 | 34 | 293 | 160 | 72 |
| Four collections to describe | 2 | To the root | 1,596 | 5 | 63 | 64 | 56 |

The raid replaces the tail's 4 hops with 22: two keyed sums and two agreements for its core and sides, and two more shared sums. Its refresh has 186,000 payloads and 2.4 GB.
Tucker3 is then its largest part, since the root takes 19 MB, a helper works for up to 0.8 s, and every seat is sent 659 kB. In the second round of confirming, one sharer took 35 MB and 1.8 s, where the mean was 0.4 MB.

**A payload is held up on the sender's side.** In one refresh without the courier, 2.6 of the 3.5 s on their way passed between a member's first payload of a step and its node's writing the last, which includes encoding the others. The link had 0.5 s.
Of 21,000 payloads that were their step's only bundle, 99% crossed the link within about 20 ms. We first blamed the link for over half, because we had followed the payload that was sent last and not the one that came last.

### What we did not explain

- After the cold start, intake stood nearly still for two minutes on machines that were 70% idle, and relays' requests to their own nodes went unanswered for 37 s. Calls to etcd timed out in the same minutes.
- Three of the backlog's first nine refreshes lost an attempt, because members had gone on from different replicas' payloads. Seats also stopped because a rival had sealed their window with other records.

## The questions about couriers and the leaner refresh

Couriers, fewer and smaller rounds, a row index that pauses, a backlog that stands still and cheaper reads were each measured on one machine, which has no slow hosts and no tunnels.

1. With all of them, what is the lag on 400 machines in the backlog, when steady, with a frozen or dead node, a dead lead or a lost zone, beside analysts, and through the whole event?
2. In the slow refreshes, which seat or step holds the critical path, on what machine, and for what does it wait?
3. Do couriers and their lines stay up through the faults, and is every answer still right?

## Couriers and the leaner refresh, on busy hosts

Two builds ran on the same 400 machines, with Debian's Python 3.11.2, 2,000,000 users, a result every 30 s and `--probe`. Together they took 359 core-hours. The times are seconds after the period's end.

**These hosts were the worst so far, so the run does not show what the changes gain when steady.** The mean machine had 9% stolen, against 2% in the steady periods of the run before and 5% in the release's, and one in ten had 16%. Single machines lost 60% to 75% for a second at a time.
About three had no idle time at all, although their load was ordinary. We did not run the old build here.

### The first build, 33b95e6e, which failed

It had seed 61873, and was stopped after eleven minutes. Its nine results after the backlog were within 0.15% of the truth, and none of its results had a false group.

| Scene | Lag of each refresh, s |
|---|---|
| The start and the backlog | 17.0, 8.6, 10.6, 22.2, 10.2, 10.4, 13.5, 29.3, 16.0, 26.7, 33.6 |
| Steady, beside the rest of the backlog | 51.1, 57.2, 66.2, none, 21.2, 16.7, 10.2, 11.8 |
| A node is frozen, and a steady period | 19.9, and 12.9 |

[Shedding stopped the spares](bugs/shedding-stopped-the-spares.md) that carried the slowest machines' seats, and [a starting node drowned in handshakes](bugs/starting-node-drowned-in-handshakes.md). A rehearsal on three local nodes had shown neither.

### Every refresh, at bbf4fcb2

This build mends both, and had seed 52919. All nodes but one were up after 53 s. [The performance page](../docs/performance.md#a-result-every-30-s) has the checks and the analysts' calls.

| Scene | Lag of each refresh, s |
|---|---|
| The start and the backlog | 9.2, 9.9, 9.9, 6.5, 10.1, 9.4, 10.0, 11.8, 17.3, 14.1, 11.6, 11.7, 15.8 |
| Steady, while the relays that were still behind fell from 181 to about ten | 16.9, 15.8, 13.0, 16.3, 33.3, 11.8, 11.0, 12.7 |
| A node is frozen, and a steady period | 33.4, and 17.6 |
| A node is killed, and a steady period | 35.2, and 17.6 |
| The lead is killed, and a steady period | 13.8, and 10.9 |
| Beside 25 analysts, and two steady periods | 14.9, 37.6, and 18.8, 11.0 |
| A zone is frozen, and three more periods | 69.5, and none, 19.1, 14.2 |
| The event's first seven minutes | 13.8, 15.3, 12.4, 14.9, 14.7, 26.8, 15.7, 13.1, 12.9, 15.8, 15.3, 16.0, 15.5, 18.2 |
| Its raid, with a node killed in the first period | None in 220 s |
| After all nodes were restarted, with the raid's last steps on every seat | 158.9 and 76.9, and none for the other periods |

### A median steady refresh

It took 13.0 s, with 45 million messages, 50 hops and 1.6 GB. **The limit is about 2.7 s**: the grace, 0.56 s for the members' CPU spread over 400 cores, and 0.1 s to move 4 MB in and out of each machine.
The uses are the mean seconds of the first 90% of members to finish each phase.

| Phase | Half had finished | 90% | The last | Computing | Encoding and sending | Queued for the core | Disk or stolen | Waiting for payloads |
|---|---|---|---|---|---|---|---|---|
| The close | 2.26 | 2.71 | 3.56 | | | | | |
| Sealing and reading | 3.12 | 3.61 | 5.70 | 0.02 | | 0.01 | | |
| People, clocks and counting | 7.64 | 7.69 | 8.02 | 0.22 | 0.01 | 0.12 | 0.01 | 4.13 |
| Index | 8.29 | 8.33 | 8.39 | 0.02 | 0.02 | 0.03 | 0.00 | 0.57 |
| Screen | 9.27 | 9.32 | 9.50 | 0.12 | 0.05 | 0.12 | 0.01 | 0.68 |
| Scale | 9.74 | 9.78 | 9.83 | 0.02 | 0.01 | 0.02 | 0.00 | 0.41 |
| Tucker3 | 10.20 | 10.24 | 10.35 | 0.01 | 0.00 | 0.01 | 0.00 | 0.44 |
| Confirm | 11.62 | 11.66 | 11.72 | 0.04 | 0.01 | 0.04 | 0.00 | 1.32 |
| Describe and name | 11.64 | 11.69 | 11.90 | 0.01 | 0.00 | 0.01 | 0.00 | 0.00 |
| Published, and read by the client | | | 12.64, 13.00 | | | | | |

The mean machine was idle for 39% of that time, and spent 23% in the node's own process, 4% in its relay and 1% on the disk. The critical path began at 5.7 s, and had 1.2 s of members' CPU, 2.9 s of members without a core, and 2.2 s of payloads on their way.

**The last to read was a mate of one of the slowest machines.** That was so in most refreshes, even where the mate was half idle, so we take it to wait for the slow node while sealing. Of the five machines that held the path longest, one ran two seats and three had 20% to 31% stolen.
Relays were still sending backlog, so each seat also made about 20 tables of late records after the close, one by one. Without backlog the median seat had read at 2.3 s.

### The event's worst before its raid

It took 26.8 s, three minutes into the event, with 54 million messages, 53 hops and 2.0 GB. **Its limit is about 2.9 s**, counted in the same way.

| Phase | Half had finished | 90% | The last | Computing | Encoding and sending | Queued for the core | Disk or stolen | Waiting for payloads |
|---|---|---|---|---|---|---|---|---|
| The close | 2.08 | 2.17 | 5.69 | | | | | |
| Sealing and reading | 2.40 | 2.77 | 16.45 | 0.02 | | 0.01 | | |
| People, clocks and counting | 18.33 | 18.39 | 18.51 | 0.23 | 0.01 | 0.14 | 0.02 | 15.37 |
| Index | 18.90 | 18.97 | 19.14 | 0.03 | 0.02 | 0.05 | 0.00 | 0.47 |
| Screen | 20.38 | 20.46 | 20.69 | 0.15 | 0.05 | 0.17 | 0.02 | 1.08 |
| Scale | 21.06 | 21.13 | 21.17 | 0.03 | 0.01 | 0.03 | 0.00 | 0.61 |
| Tucker3 | 22.11 | 22.19 | 22.39 | 0.05 | 0.00 | 0.03 | 0.00 | 0.96 |
| Confirm | 24.43 | 24.50 | 24.85 | 0.08 | 0.02 | 0.07 | 0.01 | 2.12 |
| Describe and name | 24.54 | 24.66 | 25.17 | 0.06 | 0.00 | 0.03 | 0.00 | 0.01 |
| Published, and read by the client | | | 26.06, 26.81 | | | | | |

The mean machine was 40% idle. All waited for one seat, which was the head of a row. Its node had stalled and was marked down, the lead was replaced at 12.9 s, and the mate that did the work began at 16.2 s.

### The raid

**The raid's first refresh never finished.** The 18 heads each used 10 to 12 s of CPU and up to 2.4 GB on the quoters, their nodes were marked down, and their mates went the same way. [That design was taken back](heads.md).
After 220 s we killed all nodes and started them with the one line changed that lets the heads share a tail. One refresh then reached its last phase, but a new lead had already planned a later one, and it was never published.

The next took 158.9 s, with 83 million messages, 74 hops and 2.5 GB. It began 90 s after the restart, with most relays behind. **Its limit is about 3.6 s.**

| Phase | Half had finished | 90% | The last | Computing | Encoding and sending | Queued for the core | Disk or stolen | Waiting for payloads |
|---|---|---|---|---|---|---|---|---|
| Waiting for the plan | 11.42 | 11.58 | 12.59 | | | | | |
| Sealing and reading | 12.74 | 16.62 | 61.49 | 0.07 | | 0.05 | 0.01 | |
| People, clocks and counting | 66.70 | 66.78 | 67.14 | 0.67 | 0.03 | 0.55 | 0.06 | 51.46 |
| Index, screen and scale | 70.68 | 70.79 | 70.92 | 0.27 | 0.09 | 0.29 | 0.03 | 3.28 |
| Tucker3 | 74.23 | 74.36 | 77.80 | 0.05 | 0.00 | 0.04 | 0.01 | 3.43 |
| Confirm | 128.13 | 128.22 | 128.68 | 0.15 | 0.05 | 0.17 | 0.02 | 52.83 |
| Describe and name | 129.31 | 129.43 | 154.27 | 0.07 | 0.00 | 0.05 | 0.01 | 1.03 |
| Published, and read by the client | | | 157.73, 158.88 | | | | | |

The mean machine was 27% idle. **All waited four times, for 20 to 50 s each, for the seats of two very slow machines.** Each of those seats was begun five times, and up to 25 s passed before a new mate began.
Mates were stopped in mid-refresh, and the logs say 76 times in those five minutes that a seat gave way for want of memory. We take that for the cause, and did not find why the budget was short.

### The other slow ones

| Refresh | Lag | Why |
|---|---|---|
| Steady | 33.3 | A mate ran a slow node's seat from its own draft of the window. At step 111 of 112 it learnt that the window had been sealed with other records, and the refresh began again. |
| A node frozen, and one killed | 33.4, 35.2 | Both shared a crew with one of the slowest machines, which the crew then needed. 90% of seats had sent their first payload by 2.7 s, and the last did at 26 and 30 s. |
| Beside analysts | 37.6 | The row index was behind, and outside refreshes the mean machine was 4% idle. Half of the seats had read at 5 s, and the last at 29 s, on nodes whose own processes took up to 57% of the core. |
| A lost zone | 69.5 | Every seat had sent its first payload by 8.1 s. At 9 s the view marked 142 nodes away, about eight of which were only busy, and their replicas were dismissed. Two of the new ones began only after the zone was back. |

No courier was reported stopped until the raid, when at least four were found hung on nodes that were short of memory. We did not count how many payloads went by their lines.

## What stands in the way

1. **One very slow machine in a crew delays every refresh.** Half of the seats have read by 2.3 to 3.8 s, but the critical path begins at 4 to 9 s. If a second node of that crew is away, it begins at 26 to 29 s. A mate can take over a seat, but sealing and reading still need two of the crew.
2. **The rounds take 5 to 7 s for 1 s of CPU.** There are about 50 hops, and each waits for whichever machine has just lost its core. A mate that carries a seat ranks below its host's own, and queued for 1 to 4 s.
3. **A wrong guess costs a whole refresh or more.** A draft that loses is found out only at the end, and a busy node that is marked away loses its replica.
4. **A raid's range is too much for a mate to hold beside its own seat,** or so its budget of memory says. Its work was dropped even when the refresh depended on it. The raid has yet to be timed without a restart.
5. **Backlog comes in at 3.5 million sightings a second, on machines that are 40% idle.** It stands still during refreshes, and we have not found what limits it between them. Until it is in and indexed, seats read later and searches scan.
6. On large nodes, the node's own process limits both intake and the refresh. That was not measured again.
