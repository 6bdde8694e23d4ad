# Bounded matching, and cheaper confirming

## The problem

Once the index and the screen work ahead, Tucker3, confirming and describing are most of what is left after the close. They had three faults.

- Measuring each user's pace around every moment had made them 1.7 times as dear as in 0.4.0. Nobody had profiled that on a large seat.
- Matching read every use of every word of every candidate. Candidates grow with the network, so a seat's cost did too.
- They took 24 hops on a grid, and every round waits for the slowest machine.

Times are one seat's CPU, with 83,000 users a seat, on a shared machine. Other load moved them by up to a third, so compare only within a table.

## What each change gained

These are from four seats. The first four changes left the result the same, byte for byte.

| Change | Its step before, ms | After |
|---|---|---|
| Users' ticks are bit masks. C bounds each user's evidence, and only those who pass have their pace measured. | about 700 | 30 |
| Both matrices between ticks come from the masks, with one addition for each pair | 126 | 35 |
| Matching adds up one block of messages at a time, and skips the words that cannot make an act | 126 | about 70 |
| Tallies are cut once, leads are read only for members, small blocks are dense, and spellings are sorted once | 740 in all three steps | 640 |
| An act must hold one of the candidate's rarer words, if 85% of its acts do | about 70 | about 10 |
| One room's regulars who share a single word are dropped after the first round | 520 in all three steps | 490 |

**We guessed wrongly at why matching was slow.** Blocks of 4,096 messages, which fit the first cache, took 216 ms, since a block held only 20 tokens.
Larger ones took 138 ms. The time was in the tokens that passed, each of which missed the cache three times, and not in the sums.

**Exact pruning only halved the reads.** The costly candidates were a dozen regulars with one word of their own, whose signature had also picked up
their room's common words. Each read a thousand tokens for each act, to learn that nobody else belongs. The rule about rarer words ends that. It and the rule about
one room left the F1, innocent groups and bystanders of 200 scenes of `training` and 15 runs of a second generator as they were.

A candidate with no rare word still costs every seat its share of the talk. So a round has a budget of two leading tokens for each message, and the candidates that cost most
for each member go first. Costs are computed from the team's totals, so the split does not matter. Generated traffic uses a fortieth of the budget.
We did not build matching on a sample of users, which would lose the members outside the sample.

| Users in the network | 166,000 | 332,000 | 664,000 |
|---|---|---|---|
| Tokens read for each message, in 0.4.0 | 1.4 | 3.7 | 4.6 |
| Leading tokens read now | 0.11 | 0.09 | 0.09 |
| The three steps in 0.4.0, ms | 653 | 714 | 729 |
| Now, with three rounds | 488 | 373 | 295 |

Larger networks did not fit in memory. The planted groups are the same 36 at each size, so more seats share their cost.

## Fewer rounds

A round is a sum and its broadcast, which is four hops on a grid. Three would do if every seat of a row repeated the row's learning, but that puts five times the work on every machine, and we did not build it.
So we tried learning twice in place of three times, with the same judge.

| | Three rounds | Two |
|---|---|---|
| 200 scenes: F1; innocent groups; bystanders | 0.897; 31; 26 | 0.895; 33; 25 |
| Their campaigns with a few keywords from a pool, which lose most | 0.825 | 0.803 |
| The second generator: F1; innocent groups | 0.996; 0 | 0.996; 0 |
| Groups of the detection floor found among 100,000 users, in 12 runs | 130 | 129 |

Ranges with 100,000 users or more now learn twice. Smaller ones have the time for a third round.

## What is left

The profile is flat. A third is Python that learns and judges one candidate at a time, at about 0.5 ms each. Counting and the codec are a sixth each.
Timing takes about 40 ns a message against a roofline of 20, and matching 5.

Cutting the merged summary into blocks still runs on the lead alone. It took 6 ms at 320,000 users, so by estimate 100 ms at five million. Sharing it out would take
more hops than that is worth. Every seat also chooses among all verdicts, which took 8 ms and grows with the candidates.
