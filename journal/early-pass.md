# Early passes, in processes that keep their work

A refresh did all its work after the close, although five sixths of its range had been sealed for minutes. This entry is about the node's side
of doing that work sooner, and about counting. [The detector's side](mended-index.md) has its own.

All figures are from four cores of a shared Xeon whose load average was 35 to 125. Most are single runs, so differences of a fifth mean little.

## The design: everything kept is a cache

The first idea was a finished "head" of the range, with a list of what late records, aliases and copies had changed in it. We did not build it.
Every way in which the head can go stale would have needed a rule of its own: an erasure, a rival's seal, new lanes, new clocks, another plan.

Instead a refresh runs the same code on all its sealed windows, as it did before, and each costly step looks in a cache whose key is its input.

| What is kept | Its key |
|---|---|
| A window's mapped table, with its rows' summaries and its relays' counts | The digests of its objects |
| The numbers of a table's users | That table |
| A name's events | Its reports, the clocks at their times, and the range's bounds |
| Sorted tokens and the owners' sums | A fingerprint of each counted row |

An early pass is then just a job that stops sooner and has no result. Late records, a second attempt, a reissue and a sliding range are all one case.
Only an erasure needs a rule, and that is about memory and not about answers: it ends the processes.

A cancelled task used to have its process killed, so losing one seat would have lost every seat's work. A resident is now told to stop at its next
payload. Its next task waits for that only as long as remaking its memory would take, and then kills it.

## From the close to the result

This is `benchmarks.close` with three copies of each message for the large seats, and twenty for the small ones. It is a replay with equal times, so no
ingest competes, and the second early pass is not made. The frozen node stops 2 s after the close for the large seats, and 0.3 s for the small ones.

| Seconds | 0.4.0 | Now, with no early pass and no ready mate | Now |
|---|---|---|---|
| 3 nodes of 83,000 users | 7.57 | 6.16 | 3.19 |
| The same with a node frozen | 16.79 | 15.99 | 8.09 |
| 4 nodes of 5,000 users | 1.56 | | 0.93 |
| The same with a node frozen | 3.83 | | 2.78 |

The goals were 2.5 times for large seats, and twice for the rest. Only the frozen large seat meets its goal. For small seats, confirming is 0.38 s of the
0.93, and nothing of it moves before the close. With a frozen one, 1.4 s pass before the second attempt begins.

We expected the lead's steps to be worth overlapping. In a trace, claiming took 10 ms, and naming the groups, storing and publishing took 16 to 34 ms
together. So they were left alone. On 24 saturated two-core machines that last part took 0.6 to 0.8 s, which we have not traced.

## Counting

With 20 relays that stamp their own times, and five wrong clocks in 400, a quarter of all messages are disputed. Each was decoded and sorted in Python.
These are CPU seconds for one seat of 83,000 users, with 1.9M messages and as many to look back at. Every row gave the same fingerprint and clocks.

| Each on top of the last | From nothing | After a pass over five windows |
|---|---|---|
| Before | 14.2 | |
| A native short cut where most relays plainly agree, and the caches | 2.4 | 1.25 |
| Resent sightings take the short cut too, outvoted clocks are tallied by kind, and large arrays reuse their pages | | 0.8 |

With nothing new at all it still takes 0.6 s, because it goes over every row to find shared ids, and copies the counted table. The roofline for those
two is about 0.1 s. Keeping each settled message's outcome would come nearer, but a late copy must then take its votes back out of tallies that hold
minima. We estimated a gain of 0.3 s, and did not build it.

We had only measured 20 copies. With three, every sighting went another way and was sorted, and a real cluster took 4.2 s to count. Messages with the same
relays now stand for each other, and so do votes with the same gaps. That brought it to 0.4 s.

The short cut first gave a resent sighting two votes. Comparing it with the general rules on random sightings found that, and `tests/native` keeps doing so.

## Rounds

| Exchanges for aliases and coverage, with chains of two renames | Before | Now |
|---|---|---|
| No wrong clock | 5 | 5 |
| Wrong clocks | 9 | 5 |

An exchange is two hops on a grid. A message that only slow clocks have reported yet is a close vote, so every range with such clocks counted its votes three
times. The merged votes now travel with the first word, and each seat counts them again by itself. The round for aliases without a relay is made only
if a seat meets one. Sending a renamed person's records along with the look-up would save one more exchange, and was not built.

## A lost seat

A mate used to deal the lost seat's users out to 16 others. On real machines, 83,000 users were 650 MB of records through one event loop, and took over 20 s
in every refresh while the node was away. A mate now analyses a large seat whole, beside its own, and keeps its tables ready if it has the memory. With much more memory
it also makes an early pass over them alone. The owners' sums are not copied, so a second attempt sends all counts again.

At first one limit decided both "whole" and "ready", and the documented size fell just outside it. That gave a lag of 41.6 s. They are now separate.
Plans whose zones are far apart still deal.

A mate's table was first made at the next seal, at a low priority. With a result after every window, that was in the midst of each refresh, and took as much CPU
as a seat's process. Nothing is now made ahead while a refresh runs.

## What it costs

A seat of 83,000 users holds about 1.1 GB for each of two ranges, before its free pages are given back. The first pass takes 5 to 7 s there, at a low priority.
The second, 10 s before the end, costs nearly as much as the refresh, because the work that follows the whole range outweighs the new messages. So quick results make none.
