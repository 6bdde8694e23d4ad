# What a read costs a lane, and the refresh

On 400 one-core machines, 25 analysts took the lag from about 10 s to 29 to 45 s. A word took a median 12 s, a room's messages 25 s, and 20 of 111 calls failed.
Every search and every query of rooms loads every lane, so more machines add nothing. What counts is one lane's CPU for one call, and any work that is done twice.

## Where the time went

We timed each task and each thread's step by its own CPU clock, on three nodes with one lane each, 5,000 users a lane, own times and a result every 30 s.
A sampling profiler was of little use, since it counts a thread that waits for the core. The same probe on the 400 machines gave the same list, in about the same order.

| A search's work in one lane | ms, before | After |
|---|---|---|
| Reading about 35 small blocks from their files, with 190 openings | 20 | 7 |
| Probing segments for the page's copies | 10 | 0 |
| Resolving the lane's aliases, with the sums that need them | 25 | 5 |
| Listing objects, and keeping count of the unpacked ones, on the event loop | 27 | 9 |
| Making the page's records, and counting them | 35 | 23 |
| The sample of late records | 5 | 5 |
| Looking up the other lanes' keys | 17 | 4 |
| **In all, with the rest and a third of the asked node's work** | **162** | **67** |

Three lanes each give a third of a page, and their rooms are 20 times as large a share as on 400 machines. So the page's row is too high in both columns.

No single addition had made searches slow. With 30 s windows, a lane has five times as many blocks and objects in its last horizon as with 150 s, and most of these costs are paid for each of those.

## The changes

| Change | Why | What it gained |
|---|---|---|
| Small blocks and the newest objects stay in memory, and searches of one scope share their resolved names. | The table above | The table above. We did not time the three apart, but each has its own rows. |
| During a refresh, the reading thread has a fifth of a core. | On the real machines the node's process went from 13% to 33% of the mean core, and to 50% on the refresh's path. | It is a bound. In the simulator, 5 s of steps from 25 readers take 20 s beside a refresh, and 5 s otherwise. |
| Evidence asks a mate only when a lane is later than the others. | After 0.25 s it asked the mate, then the third, and then read the lane itself. Evidence took 2.4 s on the real machines, so one node read every member's lane. | In the simulator each lane is read once, and was read four times. |
| Evidence filters late parts before it merges them. | A backlog leaves each slot in several windows. They were all merged and compressed for a few names. | From 680 to about 330 ms a node and call, in ranges with a backlog. |
| A lane tells a query of rooms which relays it lacks. | It sent 12,000 records, one for each relay and slot, and each node on the way decoded 20 lanes' worth. | We reckon 200 kB a lane. Merging at the asked node went from 47 to 5 ms with three lanes. |
| A query of rooms makes no table of joins for an object that has none. | That was half of a lane's time, with 364 objects. | From 134-165 ms to 55-84 ms, in three runs of each in turn. |
| The nodes on the way drop a room's records that would be too many. | A room of seven times the limit sent the asked node 180 MB, to be thrown away. | By reasoning, it now gets at most 47 MB. |
| The keeper of the findings is given longer in a large cluster. | After 2 s a reader asked the next keeper, and after 6 s itself. Each made a pass of its own. | Not measured. We found it by reading. |
| [A mate with other late records answers no recount.](bugs/a-mate-failed-a-search.md) | It caused 6 of the 7 failed searches. | Those no longer fail in the simulator. |

## What we tried or weighed, and left

| Option | Verdict |
|---|---|
| One lock around the reading thread's steps, to keep the share exactly | Dropped before it was timed. Each step would wait for a turn of the loop, and a late loop would then limit all reads. |
| Measure the share by the loop's clock | A late loop would be charged to the reads. The thread's CPU clock is used, and the simulator sets it to zero. |
| Keep the newest objects as rows too | Not built. Taking one record from columns costs 0.24 to 0.43 ms, which is now the largest part. Rows would double the memory. |
| Keep the sample of late records | Not built. A late record comes to a lane about once a second, so it would seldom be used again. |
| Answer busier rooms on one node | Not built. The generator's groups are in rooms whose ranks are spread evenly in their logarithm, so twice the limit would take the others from 41% to 33%. |

## What stands in the way

- **Two in five of the trial's queries are of a hot room**, and run on every node. Each counts all rooms' messages and measures every clock, since its `doubts` are of all rooms. Four run at once, and they stand still in refreshes. So they take tens of seconds.
- **A search of one of the four hottest rooms has over a million matches.** Their keys are then compared in turns, and each turn takes two rounds and the rounds for names.
- **A search is three to six rounds**, and each waits for most of 400 machines. Beside a refresh it first waits up to 0.5 s for the findings.
- The share covers only the reading thread. A read's steps on the event loop, its merging and the threads of evidence are not counted.
- **On four shared cores, three nodes and 25 analysts still miss the aim.** None of 495 calls was refused. The 95th percentiles were 3.8 s for a word, 2.9 s for a room's messages, 2.5 s for an account, 1.0 s for evidence and 4.8 s for a query. That is one run.
