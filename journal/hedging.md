# A refresh that no node holds up

## The problem

On 400 one-core machines, release 0.6.0 took 14.5 to 34.4 s from a period's end to its result. Any node that died, stalled for two seconds or set
itself aside ended the attempt for all, and that caused most restarts. Without a restart, [the timelines](where-the-time-goes.md) showed three hosts holding half of the critical
path. Those were foreseeable: the 40 busiest members of one refresh held 67 to 84% of the next one's path.

The least that a lost node can cost is the time to notice it, and one seat's work again. That is about 0.4 s and 1 s for a seat of 5,000 users.

## The design

A seat may have several replicas, and the first copy of each payload counts. This entry is about who runs them.

| Question | Options | Chosen, and why |
|---|---|---|
| How the lead knows what runs | An open call down a tree, as before. Reports from reducers. Polls. | Polls through the grid's columns. An open call ties the job to its lead and to each column's head. A poll states what should run, so a new lead only goes on polling. |
| Who is late | A time limit. The payloads that a reducer misses. Each process's own time at work. | Time at work, against the median seat with the same part. Waits are transitive, so a missed payload blames the wrong seat. |
| Who is silent | Seconds. Missed polls. | Missed polls, against the median. A node that was itself paused then finds nobody silent. |
| What becomes of a stalled node | It is dropped. It goes on beside its mate. | It goes on, and the mate is let go once the first is ahead again. |
| Where sums are added up | Pairs of seats without lanes. The quick nodes' own seats. | Own seats. The pairs were built first, and removed before they were measured: the model of the sums wanted half of all nodes to reduce, so pairs would have used every node. |
| An absent node's users | Dealt out to 16 seats. Whole, on a mate. | Whole. Only a seat that keeps its shape can be replayed. The mate has twice the work. |
| Early passes | A job for the whole team. Each node alone. | Alone. On 400 machines no team's pass ever ended. |

## Two runners, or a mate that is called in late

These are from a live cluster of 20 nodes on ten cores, with 400 users a node and a result every 12 s. In the busy periods two nodes ran at a sixth and
a fifth of their speed, and some node stood still for 1 to 2 s about every four seconds. The three designs ran side by side on one machine of 32 cores, three times, with three periods
of each kind. Lag includes 2 s of grace. Every count was right. The first of the three runs met a busy host.

| Design | Calm median of each run, s | Busy median of each run, s | Median of the nine busy periods, s | Worst, s |
|---|---|---|---|---|
| Restarts (dffa09f3) | 3.8, 2.8, 2.7 | 5.5, 5.6, 3.8 | 5.2 | 6.1 |
| A mate when late, and partners for the last refresh's slow nodes (73a30a4c) | 3.4, 2.9, 2.7 | 5.0, 4.5, 3.8 | 4.2 | 5.2 |
| Two runners for every seat (the same, with `TWO_RUNNERS`) | 3.9, 3.1, 2.9 | 4.3, 3.4, 3.6 | 3.6 | 5.2 |

The new rows also have the star and the scheduler, so the first difference is not hedging's alone. At that commit, replicas of seats with renamed users could still differ, which wasted some mates.

Two runners win by 0.6 s on tiny seats with idle cores, and lose 0.2 s in calm. They are off all the same. They double the CPU, the memory and the replies of every
refresh, and on real machines a payload costs 0.4 ms at each end, in the node's own process, which has no low priority. They have not been run on those machines, nor on large seats.
A large seat takes 2.4 GB, so a node of 8 GiB can hold two, and gets a partner's work only if the budget has room for it.

## Kills in turn

Six nodes with 4.9 million messages, whose children share two cores, were killed in shuffled rounds about every 3.5 s. The old code gave no result in 12 kills.
Each row is six runs on a quiet machine, with four orders of kills. No run needed a second attempt.

| Where a lost seat goes | Kills before the result | Seconds |
|---|---|---|
| **To its crew, the least loaded first** | 3, 3, 3, 4, 6, 7 | 10.6 to 21.7 |
| To a few nodes that have had their turn (afeca658) | 7, 7, 7, 7, 8, 12 | 24.8 to 42.6 |

We built the second after the first had failed on a machine with a load of 110, where kills came faster than a cold seat caught up. It failed there too, and on the quiet
machine it lost: a node that has just started has no tables, and a mate is warm. So a job still waits while every catch-up outlasts the gap between two kills.

## What went wrong on real machines

- **Replicas differed in six jobs of eight**, by the order of a set. Two spares that diverged ended the attempt although the seat's first node was well, and the next attempt
  had no spares. Lags were 42 to 52 s. A spare's failure now ends nothing, and a second attempt keeps its spares.
- **A reissue called 98 mates in ten seconds.** Work at a low priority varies far more than a refresh's, so it is given more leeway, and lateness gives spares to only an eighth of the seats.
- **The first reducers were the first nodes of the ring**, which also keep the groups and the watermarks. Those are now passed over.
- **Sealing around a slow owner voided a draft** that the lane's first node had already begun on. Beside a backlog, rivals get different records. Now only that first node
  seals around a slow owner, and then reads only the seal. A draft whose owner dies can still lose, and the job is then made again.

On 100 busy machines, before the last of those changes, one steady refresh took 11.6 s, and one with a frozen node 11.4 s.

## A node that leaves in a refresh

One run of the trial `drain` had a refresh of 377 s, and four more runs had none over 1.2 s. Only its figures were kept. They were enough, since 375 s is an attempt's whole patience, and the drained
node had been stopped 1.5 s after that period's end. The next lead took the plan over, and polled the columns of the new roster. So nobody polled the node that had left, and a replica with no report counts as well.
In virtual time the same steps took 376.6 s. The lead now polls every host of the lineup, in the roster or not, and they take under 1.8 s. Our first guess, a query that disagreed with a version, was wrong.

## Mates that decline

Beside a backlog on 400 machines, one refresh waited 53 s for a seat on a starved node, while the rest were idle. Its two mates never began, probably because they were shedding work, and after two failures a seat got no more.
Not counting such refusals would try a node at every poll, and each try sends the lineup to all. So a seat now gets one more for every 5 s of the job. In virtual time, with mates that are short of CPU for 12 s
and a node that is a hundred times as slow, the job went from 100 s to under 19 s. It has not run on the machines since.

## Not measured

The gains of these were not taken apart: early passes without a team, dialling ahead, sealing around a late owner, and waiting only once for a lost window, which
by its constants saves 1 to 5 s in each later job.
