# The heads, and the rest of a refresh's second half

**The heads' part was taken back, and the rest of this entry stands.** Its code is at 1ec5ffc5. On 400 machines the raid's refresh never finished. Each head took an excerpt of 8 MB, well within its limit of messages,
and then needed over 10 s and 2.4 GB, since quoters are read with a row of tokens for every candidate that a message matches. The heads ran out of memory, and so did their mates.
The replay had seats of 1,500 users and no event's chat at full size, and no test had more. A limit would have to count acts and not messages. A large tail runs on all seats again, so the raid's "after" rows below no longer hold.

## The problem

On 400 one-core machines a live event's refresh had 59 or 63 hops against 41. The root refuses a great raid's excerpt, so quoters, the judge and the figures ran on all seats, in 22 hops that each waited for the slowest.
A profile of such a refresh on real machines gave those hops 3.0 s of the critical path, of which 0.4 s was CPU. It also showed that a machine loses its core when every member and its tunnel wake at once, so payloads cost more than their CPU.

## The replay

`python -m benchmarks.second_half` saves each seat's index after the scale, and replays the rest with 400 seats as threads. It prints each hop's busiest seat and the most bytes that one took. Its seats have 1,500 users and not 5,000, to fit in memory, and the raids have their true sizes.
Its path counts CPU and the modelled cost of payloads. **It has no slow machine and no waiting for the core, so it shows what the heads cost and not what they save.** It leaves out facts and the census.

Our first profile gave sorting a third of a head's time. The machine was a Zen 4, and only the `shoal` command turns numpy's slow sorts off there.

Old and new ran in turn on four shared cores, three times each and once for the largest raid. Every run of one scene gave the same groups and rejections in every field. We made the changes while looking at the first two scenes, and the third has another seed.

| Scene | Hops | Payloads | Core-seconds | Path, s |
|---|---|---|---|---|
| Steady, before | 20 | 22,843 | 37, 36, 39 | 0.80, 0.74, 0.88 |
| After | 20 | 8,404 | 23, 23, 24 | 0.74, 0.80, 0.80 |
| A raid of 100,000, before | 38 | 73,781 | 145, 142, 143 | 2.55, 2.97, 2.85 |
| After | 32 | 15,821 | 79, 80, 79 | 2.86, 2.78, 2.72 |
| A raid of 500,000, before | 38 | 73,781 | 164 | 5.06 |
| After | 41 | 46,609 | 130 | 4.68 |

**So the path's CPU is about as it was.** The root has less to do, and the heads have more. The gain is in hops, payloads and the number of machines that are waited for, and only real machines can price that.
The largest raid is 500,000 of 580,000 users. Both builds found one false group there, and had an F1 of 0.905 for hard groups.

## What each change gained

These are single runs unless they give three figures.

| Change | Measure | Before | After |
|---|---|---|---|
| The heads finish the search | Hops after the last matching, and how many of them wait for all seats | 22 and 6 | 13 and 1 |
| | The raid's payloads | 73,781 | 24,273 |
| | The busiest seats' CPU in those hops, s | About 0.95 | About 1.2 |
| A round's candidates go to only as many columns as they need | Steady payloads, and core-seconds | 22,964 and 37 | 8,404 and 22 |
| The two tables of ticks pass through different columns | The most bytes into one seat, and its CPU in that hop | 3.9 MB, 97 ms | 2.2 MB, 63 ms |
| The first round of joining takes each pair once, and the last multiplies nothing out | Joining the raid's 24,659 keywords, s | 0.64, 0.62, 0.64 | 0.37, 0.37, 0.33 |
| A candidate is sampled by its true size beside a great flood | The largest sample | 11,191 | Under 2,000 |
| | Hops | 29 | 32 |
| Members are sorted on their way up, and sets of them are made only beside conversations | The root's last step in the raid, ms | 159 | 80 |
| Each candidate's rank is worked out once, with the bound on acts | [300 crews with one word list](bugs/crews-with-one-word-list.md), under a profiler | 75 s | 42 s |

Four more changes showed no gain beyond the noise. Helpers answer in columns, a large block gets a share to itself, constant features are left out of a principal axis, and a raid's ticks are counted in bytes.

## The heads

Each seat sends its excerpt to the head of its row, as it always did. The heads then tell each other their sizes, in the hop that brings small excerpts to the root. So all take the same way, and no hop is wasted on a small excerpt.
With a large one they are a team of their own, in which a sum takes two hops and an agreement one. They are among the quickest machines, and hedging already compares them only with each other.

Their payloads use the whole team's wire, so replicas and digests need nothing new. The other seats cannot know how many steps the heads will take, so all count 64.

The root's limit had grown with the team to 500,000 messages, and is 100,000 again. A head takes 200,000. A raid of 500,000 is too large for that, and stays on the seats.

With the limits lowered so that three heads finished every search, 18 real nodes on one machine gave the right counts and groups twice, once with a node frozen.
In 24 fresh training scenes with 453 groups, central runs before and after all these changes gave the same groups and rejections.

| Option | Outcome |
|---|---|
| The heads also finish a steady refresh | The path fell from 0.89 to 0.74 s, for nine more hops. A real hop costs 20 to 60 ms. |
| More columns for a larger raid | Not built. A sum would take four hops again, since a node has links only along its row and column. |
| Guessing the outcome of the quoters' first agreement in four ways | Not built. It would save three hops of 22, for four times that step's work. |

## A candidate that outgrows its signature

On real machines one reducer took 35 MB and 1.8 s in the first matching. A sample goes by the size that a signature expects, and 35 MB is about a row for every raider. We did not see that candidate, but the replay had one that expected 5 members and matched 11,191.

A seat cannot thin its own rows, since the result would then depend on how people are split. Nor does a signature show it: a real crew of 20 may have words that are just as common.
So beside a candidate of 20,000, the seats add up the members after each matching. That takes three hops after the first, and rides with the quoters' sums after the last.

## What stands in the way

- **A raid's padding makes its Tucker3 dear.** Each padding word comes in a burst, so the summary has 16 MB, 9,000 blocks and 13,000 components. The root works for 0.8 s, the busiest helper for 0.4 s, and every seat gets 350 kB. With 500,000 accounts the root needs 2 s.
  The cure is to keep a flood's padding out of the tensor, which would change the seeds and needs the accuracy workloads.
- Iterating with a large block's Gram matrix took its helper from 0.28 s to about 0.22 s. We left that out, since most of the rest is varimax.
- **A group's figures land on one node,** since they count every text and member. That is 5 MB and 0.2 s for 100,000 members, and 19 MB and 1.3 s for 500,000.
- The root's steady tail takes 0.3 to 0.4 s, and its profile is flat.
- The search for moments could run during Tucker3. But only reducers have the links to gather its tables, and each of those is on some round's path.
- From the analysis to the client takes 0.4 to 1.5 s when steady. A result of 12,000 windows needs only about 60 ms of CPU on its way, and 0.6 s with the raid.
  We guess that the rest is waiting: naming has five turns on a thread, a call and a read of the ledger in a row, and storing and publishing follow. We did not change it.
