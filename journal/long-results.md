# Long results on the cluster

## The problem

The long detector is a pure function of hourly summaries. The cluster has to keep those summaries right under late records, renames, erasures and dead nodes.
It has to publish a second series of results that every part of casework understands. And it may add only a tenth to a node's CPU.

## Version numbers

| Option | Cost |
|---|---|
| Number long results from 1, with a flag beside every version | A flag in verdicts' bases, cases, queue rows, related groups, events, evidence and every link of the console. A program that takes a queue row's `version` and asks for it would get another result. |
| Share the periods' head | The long lead's write would depose the refresh's lead. |
| **A head of their own, and numbers from 100000000001** | Long numbers. |

With the last, evidence, exports, verdicts and cases needed almost no change. A long version expires with the period's version that was the newest when it
was made, so the group records still have one watermark.

## Two pasts in one record

A period shows only the members who acted in it. If both kinds of appearance were in one list, a campaign would lose and regain most of its members every hour, and the
rule on guests would take its id away. So a record has a past for each series, folded by the same code, and the queue shows the fuller one.

## The tables of words are not pinned

The plan was to pin each hour's table of words, replicate it, and name it in the result. A late record would then redo only one user's hour. But counting an hour needs every seat
in any case, since a renamed person's copies lie in several lanes. Pinning would save the other seats only the summing up, which is 1.3 of the 1.8 s that a full lane's hour takes.
It would add a stored object, and make the result depend on when records arrived. Without it, a long result is a function of the saved records alone, and `verify` trusts nothing derived.

I also expected a table that was pinned before a backlog to spoil the result. That guess was wrong. On three days of 3,400 users, tables from all, 95%, an eighth and none of each hour's messages
gave the same 11 groups. So pinning stays open, if late records for old hours ever prove costly. Each such hour now costs every node about 2 s once.

## Who is who across hours

An hour is counted as a range of its own. Its names cannot simply be joined. A name may be freed later, and somebody who keeps renaming gets another founding name each hour, as their oldest
aliases expire. Such a person would be a group of 24 by themselves. So a summary keeps one message's name and time for each person, and each pass resolves those again by the whole range's aliases.
That takes 0.7 s for a full lane.

## A dead node

A mate that lacks the dead seat's summaries would have every seat count 72 hours again, which is 130 s of CPU each. A full lane's hour is 0.8 MB, so each is sent to the two nodes that would fill
the seat. A long job never splits a lane, or the summaries would not fit their seats.

## Retention

With the defaults, the horizon equals the retention. A range that began at the oldest message could be verified for only 15 minutes of each hour. Holding expiry back would break a promise
about deletion, so the range leaves out its first hour instead.

## What failed

- **Memory, on 24 machines with 83,000 users a lane.** The first pass ran the root out of memory, and used a core right through the refresh. A low priority was not enough. The seat now has a hard limit,
  is stopped by a signal during a refresh, and shortens its range to fit.
- **Counting a large hour in parts of time** was rejected on paper. Each part also needs a horizon to either side, which alone is twice a refresh. Parts by the hash of the message's id divide everything,
  since copies share their id. They are exact, except that a contested name is judged by only a part of what it said.
- **A summary that the code could no longer decode** failed every pass. Its key now names the release and the encoding.
- **Searches for far copies piled up in a quick replay,** since each lead asked for more slots than the last and then gave up. A full lane's period went from 1.5 s to 10 s. Unwanted searches are now stopped.
- **Verifying** made one call for each of 20,000 objects. It now asks for 64 at a time.

## Figures

`benchmarks/long_results.py` fed three days of 3,400 users, with 584,327 messages and 11 campaigns, and then erased a member. On 7 and 24 nodes, 1% of the lines came late and a node was killed.
All three runs gave the same members, keywords and scores, and each passed `verify --long`. The 24 nodes shared two cores, so their periods' own analysis was switched off.

`benchmarks/long_lane.py` gave one node a full lane's three days, which is 33 million messages, on one core of a busy machine.

| Work | CPU, s | Memory of all the node's processes |
|---|---|---|
| The first long result, which counts all 72 hours | 128 | 932 MiB |
| Each later one, which counts two hours | 10.8 and 12.4 | 1,632 MiB |
| The rest of that hour, with each message's copies in one request and no mates | 22 and 24 | 1,250 MiB |

A node of a real cluster spent 238 s an hour under release 0.4.0, so this adds 5% to that. Against the benchmark's own cheap intake it adds half. The effect on the refresh's lag was not measured.
A pass begins after a refresh and lasts under 20 s, so the two seldom meet.

One lane of 83,000 users had 7.5 million messages in its hour. With 1,700 MiB allowed, it was counted exactly in 78 s of CPU and 1,504 MiB. Counting each such hour twice would add 23% to
such a node, so a large hour waits for the horizon after it. Once is still 12%, before the search.

## A pass that its own range outdated

A range starts at the edge of the retention, and a pass ended as soon as that edge had moved past its start. With a long result every 12 s, that left 18 s, so on a busy machine no pass ever ended.
The cluster was minutes old, and nothing that the pass read had expired. On the wall clock, a pass now ends only when an opened slot of its range has expired. Beside other trials, passes then ended after up to 28 s, and their trial held.
