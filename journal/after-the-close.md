# What is left after the close

## The problem

[The first tuning](tuning.md) left a list of what stands between 8.5 s and the target of 5 on 400 one-core machines. A later run took 16 s, and we had put that down to busy hosts.
We read the timelines of four real clusters again, step by step, and replayed one seat that was taken from a real node: 118,000 messages with 20 sightings each, and five wrong clocks.

**These changes have since [run on such machines](where-the-time-goes.md#a-result-every-30-s-at-4992a787), but only together, and the target is still missed.** Unless a row says otherwise, figures are from four shared cores of a Zen 5, where other load moved times by up to a third.

## The changes

| Change | Evidence | Its own gain |
|---|---|---|
| numpy does without AVX-512 on Zen 4 | See below | Not measured, since we have no such processor. If the diagnosis is right, 100 to 150 of a member's 710 ms on three of the four clusters |
| A child collects its garbage after a seat | Two closures kept each analysis's index and table. The collector counts objects, and there were only 150 | A resident of 908,000 records stays at 516 MiB between jobs. It had grown by 175 MiB with each |
| An early pass maps the pages that the refresh will need | A resident gives its free pages back, and the pass mapped only those for counting and the index | For that seat, 2,700 page faults in place of 9,600 to 13,600, and 0.01 s in the kernel in place of 0.14 to 0.35 s. On a calm machine the faults had cost only 0.01 to 0.05 s |
| Corrections are sought only in records that no unlisted relay saw | A set difference over every sighting of the look-back's disputed messages | From the close to the index's first payload, 70 ms of CPU in place of 76, with the same bytes sent |
| A window's facts are read once, in the early pass | Every counted record was copied and parsed after the close, even with no fact in it | 7.6 ms for 118,000 records, of which the last window's sixth is left |
| A query's processes are paused during a refresh | They stopped only at their next payload, and a very busy room's root computes for over 10 s between two | With three such queries on three nodes, a member queued for its core for 0.09 s in place of 0.39 s. Without queries it is 0.10 s. The lags were 1.21 and 1.65 s |
| No mate is called for a late seat that it cannot overtake | See below | It would have spared 33 of 199 calls in ten refreshes. The lag was not measured |
| A node opens the links that a first mate would need | A mate began with a handshake in each direction for each node of the seat's column | About 44 handshakes of 4 to 8 ms leave a mate's event loop at 400 nodes. That is counted, and not timed. Each node has twice the links, which takes about 4 MiB |

The second to fourth were also timed together, in turn with the commit before them, on a quiet Zen 3. The command was `python -m benchmarks.close --nodes 3 --users 20000 --copies 3 --every 450`.
The lag was 4.27, 3.57 and 3.65 s before, and 3.41, 3.59 and 3.35 s after. The first run was slow all over. The others suggest a twentieth, and the ranges overlap.

The queries' row is one run of each build, with `--users 6000 --queries 3` and a timeline. Three more pairs had no timeline, and their lags were too noisy to show it: 1.89, 1.92 and 1.80 s before, and 1.78, 1.87 and 1.12 s after.

## The slow run was probably a slow sort

| The median member's CPU, ms | The run of 8.5 s | The run of 16 s |
|---|---|---|
| The screen's first step, which sorts a million keys | 42 to 52 | 116 to 128 |
| A reissue's index, which sorts as many | 49 to 54 | 141 to 148 |
| The scale's first step, which sorts few | 28 to 36 | 37 to 39 |

The first row over the third was under 2 on all 400 hosts of the quick run, and over 2 on all 400 of the slow one, where most had about 3. Two earlier clusters, with older code, were like the slow one. So it was neither the code nor stolen time,
and the difference is about 70 ns for each key.

numpy's AVX-512 sorts partition with a compressing store to memory, and its wheel has no other form of that instruction. Zen 4 runs it in microcode, which is [known to make those sorts very slow](https://github.com/numpy/x86-simd-sort/issues/6).
The machines are all EPYCs, and of several generations. A key costs 6 ns with AVX-512 on a Zen 5, 15 ns there with AVX2, and 12 ns on a Zen 3, which has only AVX2.

The runs did not record their processors, so this is an inference. `python -m benchmarks.sorting` has since shown 43 to 70 ns a key on their Zen 4s with AVX-512, and 10 to 20 without. The lag did not fall with it. A sort of our own would not depend on the cause, but would be more C to keep, for a flaw of one generation.

The slow run has the same steps as the quick one, and we saw no loss in it from the five earlier changes. They have still not been compared on the same machines.

## Which mates win

We had thought that mates which are called in late rarely win. That holds only near the end. These are all the calls beside a running seat, in ten refreshes of two clusters.

| Called during | Calls | Sent some step first | Were ahead by over 0.1 s in all |
|---|---|---|---|
| Names and clocks | 50 | 37 | 25 |
| The index | 25 | 20 | 15 |
| The screen | 52 | 32 | 17 |
| The scale and the Tucker3 | 39 | 19 | 11 |
| Confirming and describing | 33 | 0 | 0 |

The last row begins at about 85% of a member's work. The lead cannot tell the phase from a step's number, since renames and floods add steps. So it goes by the median seat's work against the last refresh's.
Past four fifths of that, a seat must have taken three times as long as the median. A job that is larger than the last therefore calls mates later than it did, but a stalled process still gets one.

A query's mates diverged 219 times in 100 s of analysts, since each read more late records than its seat had. Fixing a bookmark for each lane in the plan would cost every query a round through all crews before it began, and was not built.
Instead the first mate that diverges ends all calls for lateness in that query. So does a pause, since it counts as work. Silent and dead nodes still get mates.

## Very busy rooms

The queries that failed on 400 machines did not stall on the cluster. They were in the search for conversations, which follows thousands of chance components.

| A room of 2,000,000 users' traffic, on one core, under the profiler | Messages | Speakers | Seconds |
|---|---|---|---|
| The eleventh busiest | 251,000 | 15,700 | 24 |
| The fourth | 469,000 | 29,000 | Over 40 |
| The busiest | 1,302,000 | 78,000 | Over 40, of which 12 are the root's alone, in finding the blocks |

Four such queries run at once, so fifteen in 100 s waited for over a minute. **That is not mended.**

| Tried on the eleventh | Seconds | Conversations | Fate |
|---|---|---|---|
| As it was | 24 | 44 | |
| A candidate's messages are found by its users, and not by a pass over the room | 22 | The same | Kept. The passes had taken 3 s there, and 8 s in the fourth |
| Matching only the users who said a word | 26 | The same | Sorting them costs more than the empty counts |
| Only each user's 64 most surprising words, as in a long range | 26 | 35 | There are three times the blocks |
| Only the most talkative people, up to 100,000 messages | About 4 | 1 | It is no better than leaving the search out |

## What we did not build, and why

| Idea | Finding |
|---|---|
| A pass within the grace | The replayed seat needs 79 ms up to the index's first payload after a pass over five windows, 74 ms after one 30 s before the end, and 66 ms if nothing at all is new. The cost is in passes over the whole range, and not in the new records. To gain more, counting must go over only the people who have changed, and a clock's tally cannot be taken back out. |
| Sharing the root's tail | It takes 0.2 s for 75 candidates, and only the 45% in their verdicts can be shared. Two more hops would eat most of that. |
| Clean-up after the publishing | It is there already. The machines that were 90% busy "ending the job" had begun the last range's reissue, after the result was published. From the root's answer to the ledger takes 0.12 to 0.25 s. |
| Two rounds for names | The second round has almost no CPU, and takes 0.15 s. Claims on lines near a rename need the third. |
| Measuring clocks while the root judges | It would save about 0.15 s, but any change of a clock would then make the whole analysis run twice. |
| A lighter node's process | During a refresh it takes 12% of the core, against 9% before it. |
| A replay at a low priority | The mate's child has one. Its node's part cannot, since that is the event loop which also saves records. |

## What stands in the way

A refresh has twenty steps in which every machine must send, and one with only 10 ms of CPU still takes about 0.1 s until the last has. That is 2 s, beside the grace's 2 s and about 2 s for the five heavy steps.
The profile of those is flat: no line has a tenth of a member's CPU. So 5 s needs fewer such steps, or counting and a screen that go only over what has changed.
Three nodes of 50,000 users were not timed again, and still sort and send all their cells after the close.
