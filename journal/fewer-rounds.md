# Fewer rounds that need every lane

## The problem

Release 0.6.0 made 18 exchanges in a refresh, and each waited for the slowest lane. On 400 one-core machines such a step took 0.15 to 0.5 s,
while a lane computed for 0.6 s in all ([where the time goes](where-the-time-goes.md)). Five of the exchanges followed renames and compared clocks.
Six came after the last matching, when only about 1,300 of 2,000,000 people still mattered. A large raid also multiplied the work of every later step.

Unless they say otherwise, the figures here are from single runs on four shared cores, with generated traffic of 5,000 users a lane. Other load moved CPU times by up to a third.
Seats were threads, so bytes, hops and CPU count, and wall time does not.

## What each change gained

This is 80 lanes with 36 reducers, and guests whose chains have two links. "Before" already has the star. Both runs gave the same 36 groups, member for member.

| Part | Rounds before | After | MB before | After | Median lane's CPU before, ms | After |
|---|---|---|---|---|---|---|
| Names and clocks | 5 | 3 | 6.9 | 5.2 | 40 | 42 |
| Totals, cells, scale, summary, seeds, first matching | 6 | 6 | 223 | 223 | Unchanged | |
| Second matching, quoters, judge, figures | 6 | 1 | 11.2 | 7.7 | 90 | 20 |
| Describing, census, names, seals | 4 collects | 2 | 1.9 | 0.8 | 20 | 14 |
| All | 63 hops | 39 | 243 | 237 | | |

The root pays for the third row with 0.2 to 0.36 s of its own. Without renames, names and clocks take one round, and a refresh then has eight rounds and the closing climb.

## The tail

After the last matching, each lane sends the root an excerpt of its index, and the root runs the remaining steps as a team of one. Any split of people among seats
gives the same groups, so this is only another split. In 80 training scenes with 1,529 groups, the groups and rejections were equal in every field.

| Excerpt, at 80 lanes | People | Messages | MB at the root |
|---|---|---|---|
| Everybody who matches a candidate or posts one of its lines, with all their words | 3,081 | 87,244 | 9.0 |
| Lanes match the lines and apply the marks first, and send words only for posts | 1,382 | 22,077 | 1.5 |

**We guessed that the first would do,** since at 25 lanes it had 23,000 messages. But talkative people post some line or other by chance, and their number grows with the
network. The rule for raids only counts them, so the lanes now send that count.

A lane sends at most a fifth of its messages, and the root takes at most 100,000. If any lane has more, all stay where they are, which wastes one round. A flood's signature usually
shows that beforehand. Teams of under six lanes never try. At 25 calm lanes the six rounds had about 0.2 s of CPU on their path, against the root's 0.35 s, so the tail wins only by the waits that it saves.

**In a live event that limit was too low for a large team.** On 400 machines a refresh took 63 rounds in place of 41, before the raid had even come. The event's rooms make some candidates' people very talkative, and all their messages are in the excerpt.
But we had overrated what those cost the root. Acts are dear, and other messages are not.

| Excerpt from an event, four times each | People | Messages | Acts | MB | The root's seconds | Its memory, MB |
|---|---|---|---|---|---|---|
| 800,000 users, with no raid | 3,029 | 124,000 | 31,000 | 6 | 0.32 to 0.43 | 47 |
| 480,000 users, with a raid of 24,000 | 27,236 | 334,000 | 231,000 | 20 | 1.7 to 1.8 | 303 |

So the limit on messages now grows with the lanes beyond 80, to 500,000 at 400. A candidate with over 100,000 acts still keeps the tail on the seats, as the great raid does. We ran both limits in turn three times, on 160 lanes with 560,000 users in an event, whose excerpt had 139,000 messages.
All six runs gave the same groups, rejections and surges in every field.

| | Before | After |
|---|---|---|
| Hops | 63 | 41 |
| Payloads, and MB | 37,814 and 667 | 21,674 and 659 |
| The tail's path on the modelled network, s | 0.41, 0.41, 0.41 | 0.56, 0.61, 0.43 |

That model has no slow machines, and there the root is the slower way. On 400 real ones confirming had taken 11.2 s with those 22 hops, against 2.4 s when steady. We could not make the excerpt of 2,000,000 users on one machine.

**Describing stays on the lanes.** The first design ended with the excerpt, and had one round fewer. But the keywords that a group shows are chosen by the judge, so lanes would have
had to send the spelling of nearly every word of every post, which is the members' text. They would also have had to name the members of rejected candidates.
The lanes must hear the verdicts in any case, since a flood starts another search.

## Names and clocks

A walk used to find a chain's end, return, and only then send the name's records. Clocks and claims took one more round. Now the walk carries the records, and a seat with no walk
left adds its readings of clocks to each round. Once every seat has, nothing can be under way, so that round is the last.

| Longest chain | None | 1 link | 2 | 3 |
|---|---|---|---|---|
| Rounds before | 3 | 4 | 5 | 6 |
| After | 1 | 2 | 3 | 4 |

A seat that gets more records after it has read the clocks must read them again, which took about 65 ms with 20 sightings a message. A name that its first holder has taken back needs an
answer to return, which adds a round. Chains of four links or more still go to pointer jumping, in ten exchanges as before.

One round cannot do for all. The holder of a name may be known only from an old alias on another lane, and a claim on a line near a rename must get back before anything is counted.
Sending all aliases to the reducers would serve a young cluster, but not one with a month of them, so we did not build it.

## A raid bred candidates

**We expected near-equal signatures, and meant to merge them.** There were hardly any: the 2,485 signatures of one search had 1,000 different sets of words. Each was one word of
the raid's padding, which comes in a burst like the script. So the cure is earlier. A message that holds three words of a component with 1,000 users leaves the seed of any
component of half that size or less, unless that adds a link or two words of its own.

The search for scripts had also found the same raid three times, in classes that differed only in padding. Their shares added up to 30%, so a needless thinned search ran first.

| A raid of 30,000 among 110,000 users, on one core | Signatures of the two rounds | Seconds, under the profiler |
|---|---|---|
| Before | 2,485 and 1,731, after a thinned search | 143 |
| With both rules, and sorting in place of `np.isin`, which had hashed for 28 s | 95 and 59 | 19 |

Both found the same 37 groups with 31,290 members. So did eight scenes with a group of 2,000 in eight styles. Of nine runs of two other generators, eight had the same members,
and in one the F1 of the hard groups rose from 0.998 to 1. The price is that a crew which only adds one word to a crowd of 1,000 gets no seed of its own.

A flood of 50,000 accounts that post one line three times took a central run 9.6 s, against 1.0 s for as many ordinary messages. Two thirds of that was reading the manner of one text
150,000 times. It now takes 4.5 s.

## The same bytes from any replica

A mate replays a lane, so a lane's payloads may depend only on its records and on what it was sent. These had depended on the order of reading, on a cache or on the hash seed:
the numbers of users, the order of one user's equal messages, the relays that were heard, moved records, claims, close votes and the example that stands for each kind, and the members' names.
On 400 machines nearly every second replica diverged in the round for clocks, which the simulator had missed because all its seats share one process.
`tests/refresh/test_replay.py` therefore replays every seat in another process. One of 16 further drawn networks showed a last such fault, in votes with equal times. Twelve more then showed none.
Real nodes then showed two that it could not, because they come from what each node has stored: the size of a history, which goes by its checkpoints, and the holders of windows
in the round that asks whether a reissue is needed. Neither travels before the last round now.

## What is left

A lane of 110,000 messages computes for 230 to 300 ms from cold, and its profile is flat. It has 1.2 million tokens, and sorting them and their cells once, with three passes, would take about 40 ms by estimate.

| Step | ms |
|---|---|
| Counting, with one sighting a message. It took 95 with twenty. | 40 to 70 |
| Index | 35 to 55 |
| Screen, with packing 1.7 MB | 70 to 90 |
| Scale and summary | 15 |
| Confirming | 45 |
| Describing | 10 |

On 100 busy one-core machines the tail took the root 0.4 to 0.55 s of CPU and 0.7 to 1.6 s in all, when each round for every lane took 0.4 to 1.4 s.
The longest serial steps are the tail, a reducer's share of the cells (150 ms), and the search for shared moments (100 ms). The tail is about a hundred candidates at 1.5 ms each, in Python.

Cells are three fifths of the bytes, and we found no exact way to send fewer. A count of 1 cannot be dropped, since two users can make a word their room's talk. Nor can a lane rule a room out, since
the test sets aside other rooms first. Sampling the users of words with over 10,000 uses would leave 44% of the keys at 2,000,000 users. That changes results only in large
networks, where we have no labelled traffic but our own, so we did not try it.
