# Checking the promises from outside

## Drills, and the trials of release 0.3.0

Release 0.2.0 held all 72 of its trials, and still spent a quarter of an hour in trouble after a power cut. No trial had
brought a large backlog, and the checker allowed a range to fail whenever several nodes had. So four drills were added,
and now no range or query may fail in any scenario.

Each drill ran once on release 0.2.0, with `--released a75ada0` and seed 1. Wrong tokens are left out of those runs,
because they can freeze that release and would hide its other faults.

| Drill | On 0.2.0 | On 0.3.0 |
|---|---|---|
| `power-cut` | Fails. A version and a query failed because "n0 and n1 went down while analysing it". | Holds |
| `long-backlog` | Fails. A node reached 686 MiB, there were 25 kills at the limit of 512 MiB, and a range failed. | Holds, at 171 MiB |
| `region-returns` | Holds. Its known fault there needs hundreds of lanes and a distant ledger. | Holds |
| `overload` | Holds, with a worst lag of 1.2 s. | Holds, with worst lags of 5.4 and 9.7 s. It timed out once; see below. |

The first `long-backlog` did not catch the release. Its relays sent as fast as they could, so the copies shared a few
windows, and they were spread over several lanes. It now has one lane, and each copy comes in another window. The memory
limit is a file that the nodes read as a container's, and a watcher that kills any node which passes it with its children.
A real control group would need rights that CI may lack.

### What the trials found

| Scenario | Seen | Cause |
|---|---|---|
| `children-paused` | No result for two minutes | The node went on answering, so nobody took over its seat. A node now wakes its stopped children. |
| `random-joint-faults` | A version listed two windows on one node | Three nodes had them. Repair struck off a stand-in that had lost its disk, before the crew's later copies were listed. It now lists those in the same write. |
| `short-of-cpu` | Two results and then none, where 0.2.0 kept its lags under 6 s | Seats in child processes cost more at these tiny windows, and nothing gave way when the refresh was late. |
| `random-joint-faults`, `overload` and `long-backlog`, on two slow cores or fewer | A refresh 56 to 119 s overdue, which did not catch up | The same. With one recorder and seed, a trial's nodes took 2.45 cores, against 1.54 on 0.2.0. |

None of these gave a wrong count or lost a message. The first guess for the last two was that batches no longer waited
0.75 s under a shortage. Forcing that wait did not cure it. Once it was behind, the cluster spent 69% of its core in
the nodes' own processes, and 5% in their children.

Nodes now keep small idle children, cut only large tables, and shed work again when the refresh is late. `short-of-cpu` then
held on seed 1, with a worst lag of 11 s against 5.9 s on 0.2.0. It still failed on seed 8811. Results kept coming, up to 43 s
late, but two minutes after the disk was freed, status still showed the same 236 copies waiting for repair. The likely cause
is that a busy node repairs one object at a time, and counts again only at the end of a pass.

### Trials on new seeds

| Commit | Ledger | Seeds | Trials | Held |
|---|---|---|---|---|
| "Check an erasure, a new period and a backup while nodes fail" | etcd | 8811 | 30 | 29; not `short-of-cpu` |
| "Size the drills so that they catch the last release" | SQLite | 8812, 8813 | 25 | 25 |

### Trials after the last fixes

These ran on ten cores that other tests partly shared. All but the three of seed 8811 had new seeds. Of 55 trials, 54 held.

| Commit | Seeds | Scenarios | Trials | Held |
|---|---|---|---|---|
| a9fa6cd | 8811, 9911-9914 | `short-of-cpu`, the four drills, both random ones, `rolling-upgrade`, `one-way-cuts`, `erasure`, `shorter-period`, `backup` and six more, on every ledger that each has | 32 | 31 |
| 2d40fdb, and b5bfaca for nodes that started later | 9915 | Two bad links, and three failures of several nodes | 8 | 8 |
| b5bfaca | 8811, 9916-9918 | `short-of-cpu`, the four drills, two bad disks, two kills and `loud-senders` | 12 | 12 |
| 87aad51 | 9919 | `one-way-cuts`, `netsplit` and `everything-killed`, on etcd | 3 | 3 |

`short-of-cpu` now holds on seed 8811. Its worst lag was 6.6 s at a9fa6cd, and 27 s at b5bfaca, with one run of each.
It is not known whether the code or the machine's load made that difference.

`overload` failed on SQLite with seed 9913, because no new range had a result for 120 s. The trial on etcd ran at the same
time, and both held their nodes to the same core, so six nodes and 80 relays' load shared it. The failure was only lateness.
That cluster was started again from its own disks and read back. All five promises then held for its history, with
2,451,621 acknowledged records and 24 verified versions. The trial on etcd caught up once the other had ended, and held with
a worst lag of 170 s. Such trials now reserve a core each, and on seed 9917 the worst lags were 4.8 and 8.8 s.

The simulator found no violation in 478 seeds: 50000-50319, 550000-550109, 1050000-1050031 and 1550000-1550015. They ran at
b5bfaca. A run of 320 seeds from 550000 was cut off after 200 s with no violation reported, and is not counted.

### Limits of the checks

- An erased person's messages may count or not, at any time. The checks show that everyone else's are kept, and that no
  later answer or disk has the person, also after a node returns on a disk from before the erasure.
- Of the settings, only the period changes in a trial. The simulator changes all three.
- No trial passes a lane's quota, or has a relay with a wrong clock.

## What the checker lacked

Release 0.1.0 passed 106 trials and still lost backlogs and answered queries from partial data. Both faults lay in what
the checker never asked.

| It assumed | So it missed |
|---|---|
| Every message is dated after the recorder's start, in a period that also has live traffic. | A backlog for a period that was empty, or older than the cluster |
| An outage lasts 6 s at most, and `--retain` never runs out. | Empty periods, and expiry before a count |
| A late record may go either way until its window has sealed. That was the code's rule, and not the promise. | Queries that left out acknowledged records |
| A rejection is the node's business. | Nothing yet, but a node could have rejected every line and passed |

An expired range cannot be queried, so the read-back has no answer to wait for. Waiting a fixed number of refreshes would
be a timed test. It waits for the oracle's own count, and gives up after three minutes.

The release and today's code disagree on edits and on freed names. A second oracle would be code for an old program, so
the traffic leaves those two out for as long as the release runs.

On the release, with `soak --seeds 5104 --released --ledger sqlite`, the new checks fail and the counts of everything
that it did publish hold:

| Violations of | `outage-with-backlogs` | `outage-longer-than-retain` |
|---|---|---|
| `every_message_is_in_a_newest_version` | 3 | 27 |
| `queries_count_what_was_acknowledged` | 125 | 70 |
| `outages_are_shown` | 50 | 20 |

## What they found in the new code

| Scenario | Seen | Cause |
|---|---|---|
| `upgrade` | A fit 0.0014 from the central run's | A loud sender was [capped in each window](loud-senders.md#a-second-does-not-lie-in-one-window). The first guess, rounding in the summary, was wrong: the same messages gave one fit on any seats. |
| `outage-longer-than-retain` | Sealed and empty windows inside an outage | A backlog opened the overdue slots before they closed, and only a slot that never opened could be `down`. |
| `far-region` | A listing of six seconds took 50 s | It fetched each window in turn, and twice. |
| `random-joint-faults`, on a machine with four times too much work | Unhealthy for two minutes after every node was back | A failed range's next try stood last in the queue, and each refresh cut the first reissue short. |
| `region-lost` | A node that woke from a pause rejected good lines as ahead of its clock | It took its mates' times from answers that had waited out the pause. An answer now only bounds a mate's clock. |
| `random-joint-faults` | A node died as it woke from a pause | It read TCP's counts from a link that had just closed, for which uvloop raises `ValueError` and not `OSError`. |
| Simulator seed 401909 | A failed range waited 8 periods after every node was back | It only overlapped a deadly range, and was charged for tries that it never had. |

A reissue that takes longer than the gap between two refreshes is cut short by each. With seven times too much work on the
machine, four trials timed out on that, or on a late refresh, and gave no wrong answer. Letting the reissue finish would
delay the refresh of a cluster that is already behind, so it still waits until the queue has held the floor for an hour.

One finding stood until release 0.3.0. In `webhook` a slow query outlived four restarts in turn, and got 422. A node that a query kills, and
that is started again at once, looks the same from outside. A 503 would have clients repeat a deadly query for ever, and a
higher count only moves the case. Telling them apart needs the cause of each death, which nothing records.

## The whole check, on new seeds

`scripts/check-promises 7000` ran once at commit 662934a, on 32 cores that other tests shared at first. All 72 trials held,
32 on SQLite and 40 on etcd. They acknowledged 1,162,216 records and published 1,188 versions, of which 755 were verified.
With one node failing, three missed the 5 s target for an acknowledgement: `short-of-cpu` took 9.1 s, and `far-region`
5.0 and 5.3 s.

One of its 2,101 simulator seeds failed, and none of the 4,000 from 770000. In seed 29726 a reissue failed while the range's
last version could not be read, so the range was listed as failed and no version said so. Each retry then found it
unchanged, and passed over it without taking it off the list. No count was wrong and nothing was lost, but queries that
overlap such a range get 422 until it expires.

## Trials of release 0.1.0

Clusters of 5 and of 21 nodes on one machine, with 2 s windows and a refresh every 6 s. The hub scenarios have 18 nodes
in place of 5. Each scenario ran on both ledgers, except that those with etcd members or network cuts need etcd. Cuts use
`shoal init`, `shoal host` and TLS between network namespaces.

The figures are from 106 trials at commit 8d3b3d6: `soak --seeds 9301 --jobs 4` on 8 AMD EPYC cores, and
`soak --seeds 9302 --nodes 21 --jobs 4` on 14. Other clusters shared those cores for part of the time. The trials
acknowledged 1,876,654 records and published 2,131 versions, of which 1,175 were verified. Versions left out a message
for an earlier copy 28,793 times.

An acknowledgement is timed from a batch's first sending, and a refresh from the period's end until a client has its
result. Each pair is the worst in the small clusters, then in the large. The tests do not assert them.

| Scenario | Fault | Promises 1-5 | Windows missing | Longest acknowledgement, s | Longest refresh, s |
|---|---|---|---|---|---|
| `owner-killed-mid-window` | An owner is killed and stays down. | Held | None | 0.2 / 1.4 | 1.4 / 3.2 |
| `owner-killed-during-a-seal` | The same, as its first sealed file appears. | Held | None | 0.2 / 1.4 | 1.7 / 2.9 |
| `owner-killed-at-the-periods-end` | The same, 20 ms before the period ends. | Held | None | 0.2 / 1.0 | 1.5 / 2.4 |
| `lead-killed-1` to `-3` | The lead is killed at its claim, in each phase, and as it publishes. The moments come from the last refresh's timings, so some miss. | Held | None | 3.1 / 1.6 | 5.8 / 5.9 |
| `long-pause` | A node is paused for 15 s or more. | Held | None | 2.1 / 2.5 | 1.5 / 3.7 |
| `lead-paused` (soak) | The lead is paused in mid-refresh, and wakes after another has published. | Held | None | 2.2 / 2.5 | 3.7 / 5.1 |
| `stutter` (soak) | Six pauses of 0.3 to 3 s. | Held | None | 2.8 / 3.0 | 2.3 / 3.8 |
| `empty-disk` | A node restarts mid-window on an empty disk. | Held | None | 0.2 / 1.2 | 1.6 / 2.8 |
| `old-disk` | The same, on an earlier copy of its disk. | Held | None | 0.2 / 1.2 | 2.0 / 2.5 |
| `corrupt-files` | Bytes flip in every file of a stopped node, then of a running one. | Held | None | 0.2 / 1.3 | 1.6 / 3.0 |
| `crash-loop` (soak) | A node is killed six times while it starts or catches up, on any disk. | Held | None | 0.2 / 1.0 | 1.3 / 3.2 |
| `one-after-another` | One old disk and three empty ones, along the ring, each once the cluster is healthy. | Held | None | 0.3 / 1.5 | 2.3 / 3.2 |
| `full-disk` | One disk is full for two refreshes. | Held | None | 0.4 / 3.0 | 1.6 / 1.9 |
| `short-of-cpu` | The same on etcd, with the cluster and its clients on one shared core for each five nodes. | Held | None | 0.4 / 5.2 | 1.8 / 5.5 |
| `drain` (soak) | A node is drained while another loses its disk. | Held | None | 0.2 / 0.9 | 1.3 / 2.6 |
| `etcd-member-wiped` | A member returns on an empty disk, then another is killed. | Held | None | 0.2 / 1.2 | 1.2 / 3.2 |
| `etcd-members-paused` (soak) | Each member is paused in turn. | Held | None | 0.8 / 1.3 | 1.3 / 3.4 |
| `one-way-cuts` | Packets from one host are dropped, then packets to one. | Held | None | 2.2 / 2.6 | 2.3 / 3.2 |
| `hubs-killed-and-paused` (soak) | A hub is killed as it passes on its row's records, and returns on an empty disk. Then one is paused. | Held | None | 5.2 / 3.2 | 9.4 / 4.8 |
| `hubs-fail` | The same, and then one is cut off. | Held | None | 5.4 / 2.7 | 9.6 / 5.9 |
| `random-single-faults` (soak) | Eight kills, pauses and lost disks, one at a time. | Held | None | 2.3 / 4.9 | 5.8 / 11.5 |
| `one-link-cut` | Two hosts lose only each other. | Held | None | 1.3 / 2.8 | 1.5 / 6.3 |
| `two-of-a-crew-down` | Two nodes are killed, and stay down until the result is out. | Held | Until healed | 5.5 / 6.7 | 6.7 / 8.4 |
| `only-copy-away` | One of a crew misses records, one loses them, and the third is down. | Held | Until healed | 1.9 / 4.1 | 7.1 / 8.3 |
| `netsplit` | Two hosts of a crew are cut off, one with an etcd member. | Held | Until healed | 6.2 / 7.3 | 7.1 / 14.5 |
| `everything-killed` | Every node and etcd member is killed at once, for up to 6 s. | Held | None | 9.1 / 9.3 | 7.0 / 9.8 |
| `every-disk-full` | Every disk is full for 9 s, then every node is killed. | Held | None | 14.6 / 18.7 | 8.5 / 7.6 |
| `random-joint-faults` (soak) | Six rounds in which two to four nodes or members are killed or paused, and one may lose its disk. | Held | Until healed | 7.9 / 7.3 | 10.8 / 14.1 |

With one node failing, the targets are 5 s and 30 s. Three trials missed the first: `short-of-cpu` at 21 nodes, and two
hub trials at 18, whose cores also ran a cluster of 100,000 users. With the cores to themselves, the hub trials at 18
nodes took at most 3.3 s and 7.7 s. At `--rate 2500`, with one of 5 or 21 nodes killed or paused, the longest
acknowledgement took 2.6 s and the longest refresh 2.7 s in eight trials on seed 9303.

These scenarios do not add a node or run long enough for `--retain` to expire. `tests/cluster/` and the simulator do.
Their ranges do not overlap, and their convoys are too small to bypass a working hub. They set no verdicts, and in
`short-of-cpu` no refresh was late enough for a node to shed work.

## While nodes shed work

At the same commit and settings, `record` ran on other cores while all the nodes were held to one core for 95 s. In that
time one node was killed, and came back on an empty disk. One run of each.

| On the one core | Acknowledged | Promises 1-5 | Windows missing | Longest acknowledgement | Longest refresh |
|---|---|---|---|---|---|
| 5 nodes on etcd, and ten busy loops | 129,142 | Held | None | 11.7 s | 20.8 s |
| 18 nodes on SQLite | 135,637 | Held | None | 24.3 s | 52.0 s |

Status and metrics showed the shedding. Queries and listings got 503 with
`Retry-After`, and results and evidence stayed readable. Shedding stopped within 14 s of the shortage's end.

## Generated traffic

At the same commit, on a replay clock. In each run the counts equalled the generator's truth, no window was missing, and
`shoal verify` paired every group at member F1 1.000 while a node was down.

| Client | Users | Nodes | Faults | Messages | Groups |
|---|---|---|---|---|---|
| `shoal generate` | 100,000 | 7 | One node killed in mid-feed | 2,259,132 | 36 |
| The same, with groups that share words or turns, or have no rare words | 100,000 | 5 | The same | 2,276,940 | 35 of the 36 planted |
| `shoal send` | 30,000 | 6 | One killed and back on an empty disk; one paused for 8 s; a third killed | 692,012 | 36 |

## Pauses in turn

52 nodes on SQLite, with 12 s windows. Every 16 s another node was paused, for 3 to 13 s. One long-lived client, as
`shoal send` uses at commit 2fd960f, sent each node two small batches a second. Two runs of 11 pauses each counted every
acknowledged message.

| Batches sent to | Longest acknowledgement in a pause |
|---|---|
| The paused node | 2.9 to 4.9 s, and once 5.5 s |
| The other nodes | 2.1 to 4.5 s |

A client waits longer, up to 10 s, for a node that was itself paused moments before, and for any node once two have been.

## On separate machines

Ten one-core virtual machines, set up by `shoal init`, three of them with an etcd member. Windows were 5 s, with a
refresh every 15 s. An eleventh machine ran `record --rate 400`, and the faults came from outside. One run of each,
at a commit from before nodes could shed work.

| Faults, in order | Acknowledged | Promises 1-5 | Windows missing | Longest acknowledgement | Longest refresh |
|---|---|---|---|---|---|
| Power loss; a one-way partition; power loss on an etcd host; a disk at 10 operations a second; 200-300 ms of delay with 2% loss; a clock 90 s ahead, then 90 s behind; an etcd host's disk lost; an etcd host paused | 203,783 | Held | None | 2.5 s | 11.4 s |
| A 60/40 split for 35 s; power loss, and back on an old disk; power loss on every machine at once | 128,112 | Held | In 3 versions, until healed | 12.6 s | 15.8 s |
