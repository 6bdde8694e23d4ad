# What a node does beside a refresh

## The problem

On 400 one-core machines the refresh's member was a twentieth of a core's work, and the machines that held it up had no idle time. This code also took up to five times the CPU of release 0.6.0 on small clusters, and nobody knew why.

We ran `benchmarks.trial rehearse` with 5,000 users a node, 20 sightings a message and a result every 30 s. A timer on each thread's own CPU time took its stacks, in the node and in every child. Local figures are from four cores of a busy machine.
Real ones are from two runs on 400 machines, which had other hosts and all of that day's changes between them. **Each cluster ran once**, and not three times in turn.

**The cause was the row index.** Making its blocks took 59 to 82 ms of each second, against 47 to 51 for all of a node's seats. On the real machines it took 6.2 s a period after a backlog and 2.1 s when steady, against the seat's 0.55.
We had suspected watermarks, early passes and the cost of short windows. Watermarks took about 1 ms a second beside their HTTP, and early passes 0.15 s a period on the real machines.

## The row index

| Cause | Change | Before | After |
|---|---|---|---|
| A block had a row for every message of the times that a slow clock stamps for it, whoever saw that message | Only for those that the clock saw | 10,800 rows and 555 kB | 6,200 rows and 350 kB |
| | Three saved blocks, in ms, with the next row's change | 159, 150, 169 | 107, 91, 101 |
| Names, nicks and rooms were numbered row by row | Numbered by `map` | 165, 114, 136 ms | 110, 101, 104 ms |
| A slot's block was made again for each window with a slow clock's copies | Unless the node is searched, it waits for two quiet minutes | 4 to 5 blocks for each slot and lane | About 1 |
| After a backlog, 30 blocks were made from 60 objects each, and joined within the horizon | Six slots are joined after four minutes | 103 and 151 blocks in its two worst minutes | 35 and 25, with the row above |
| It gave way only in the first 30 s of a pass, and never paused a block | It gives way to each refresh, and its child is stopped | As busy in refreshes as between them | Shown only by scripted tests |
| All of them, on three nodes | CPU in eight minutes, with 15 of backlog | 88 s | 20 s |
| | In the last two minutes | 19.4 s | 2.4 s |

There the slow clock saw half of the messages. At full size three slow clocks see a seventh, so a block should have little over a third of its former rows. The counted rows of the saved blocks were the same before and after.

**The cost is in the first search after an hour without any**, which scans up to eight windows of 30 s that would have had blocks. We did not time that. A node that is being searched still makes each block several times, since a search scans every window that is newer than a block.

## A backlog stands still

Beside a backlog, the median seat had read its lane 3.4 s after the period's end, and the last after 10 to 16 s. Those machines had 15% stolen and no idle time, and sealing and reading are some 40 steps of the loop in a row.
Giving way meant three requests at once in place of eight, and began only at the close. Every request still called 20 nodes, and each of those 20 more.

| Option | Verdict |
|---|---|
| One request at a time | Reasoned. It saves bytes but few calls, since each hop still sends to its whole column in every gap. |
| Stop in the queue for backlog | Reasoned. A tight queue turns a request away after 3 s, and it would be sent again. |
| **Leave requests that may be collected unread, from 2 s before the end until the result** | Chosen, for at most a third of the period. Their records are for a later result anyway. |

Small clusters are left as they were, since their lag beside a backlog was already about 5 s.

| Lags beside 15 minutes of backlog, s | Before | After |
|---|---|---|
| 18 local nodes, with the row index's changes | 27.9, 16.1, 20.2, 22.8, and then no result in time | 14.9, 7.3, 7.4, 7.5, 20.4, 12.4 |
| 400 machines, with all of the day's changes | 19.3, 21.0, 17.7, 35.3 | 17.0, 8.6, 10.6, 22.2, 10.2, 10.4, 13.5 |

**The backlog itself is slower for it.** The real relays sent 5 to 7 million sightings a second before, and 3.6 million on average afterwards, on busier hosts. That is about five and a half minutes, against a target of three.
The machines were 40% idle between refreshes, so senders could have more under way. We did not try that, since only many machines can show whether the slowest would bear it.

## Smaller steps

| Change | Measure | Before | After |
|---|---|---|---|
| The ways to a window's owners outlast slots and pages | Real steps that worked out 400 lanes' corners | About 20 ms, several times a period | Not timed apart |
| Links are sounded once where periods are short | A real step of planning, at the close | 23 ms | None |
| Young objects are collected after 5,000 allocations, and not 50,000 | One collection | 41 to 115 ms on the real machines | About 10 ms locally, and at most 37 |
| | All collections, on 18 local nodes | 0.1 ms a second | 0.5 |
| Remembered names are looked up in their sorted hashes | One look-up among 150,000, in ms | 126, 112, 104 | 2.5, 3.0, 2.6 |

The last took 4.7 s of one real node's core during a refresh after the raid. Three bugs were found on the way: [returning nodes stopped intake](bugs/returning-nodes-stopped-intake.md), [a starting node drowned in handshakes](bugs/starting-node-drowned-in-handshakes.md),
and [rejected lines filled a core](bugs/rejected-lines-filled-a-core.md).

## What is left

- The node's own process is hardly cheaper. Its profile is flat, and two fifths of the real loop's time is TLS and system calls for small frames. We had expected the 400 parcels of each request to matter, but 400 routers in one process took only 7 to 13 ms a second each.
- "Comparing stored objects with the ledger" names no work. Status says it of any node that has not answered its comparison within 5 s. So that node was starved, and we did not find by what.
- Reissues took 0.4% of a core during the real refreshes, so we left them and the long passes alone.
- A node's test of its own core spins for 80 ms about once a minute, and with short periods that may fall in a refresh.
