# Long results at Lanternet's size

## The problem

No long result had been made for 2,000,000 users. On 24 real machines the root first ran out of memory over 15 minutes of chat. Once the pass had a limit, not even
one hour could be counted there.

## Measuring a seat among a thousand

Threads can run 996 seats in one process, but they hide what each one costs. `benchmarks/long_seats.py` therefore saves the letters of the root, of a column's head and of a leaf, and
runs each again alone. The first try made no progress in 15 minutes, because 996 threads each asked for the interpreter's lock every 5 ms. It now lets each run until it waits.

## Why the root ran out of memory

We had blamed Tucker3, and capped what goes into it. That guess was wrong, or at least not the whole: with the caps, the root of 400 seats still needed twelve times a leaf's memory. All of it went
on the first keyed sum. A summary must choose 16 of a busy talker's keys, and it takes the lowest hashes, so that alike talkers choose alike. Seats own ranges of hashes. So seat 0 owned a fixed
share of the whole network's keys, however many seats there were. Our tests had quiet talkers, who keep nearly all their keys, and the full lane had been measured on one node.

Choosing by other bits would have changed every summary, and so what the judge was fitted on. Scrambling the keys on the way to their owners changes no result.

| The search of a cluster's first range | Root: MiB | CPU, s | MB received | Leaf: MiB | CPU, s | MB received |
|---|---|---|---|---|---|---|
| 2,000,000 users' hour on 24 seats, before | 422 | 4.7 | 67 | 104 | 1.2 | 6 |
| The same, scrambled | 145 | 1.4 | 18 | 128 | 1.1 | 14 |
| On 400 seats, before | 313 | 0.9 | 21 | 27 | 0.2 | 1.5 |
| The same, scrambled | 39 | 0.4 | 9 | 32 | 0.2 | 2.3 |
| 5,000,000 users' quarter hour on 996 seats | 65 | 0.7 | 18 | 32 | 0.1 | 2.2 |
| 200,000 users' 8 hours on 40 seats | 92 | 1.0 | 13 | 89 | 0.7 | 8 |
| 20,000 users' 72 hours on 4 seats | 384 | 6.0 | 25 | 415 | 6.4 | 24 |

Two more things grew with the cluster. The root held the arrays of all its 62 children at once, which at the caps would be 1 GB, so it now merges them as 16 MB gather. And the seats took two rounds to agree on each kept
hour, which we reckon was half of a pass's payloads on 400 seats. They now agree on twelve at once. Neither gain was measured, since no run that fits one machine reaches them.

## Counting a large hour

An hour of 83,000 users is 7.5 million messages. It was counted in parts, but the counted ones waited in memory, at 80 bytes each. So no number of parts could do with less than about 800 MB.

| Option | Finding |
|---|---|
| Parts by person, which need no waiting | A renamed person's copies lie under several names and in several lanes. With Lanternet's netsplits, most people have an alias within a day. |
| Cut each window once, and keep the parts on disk | 1.0 µs a record for any number of parts, and nearly twice the disk of the stored windows. |
| **Keep the stored windows on disk, and read each part from their columns** | 0.16 µs a record for each of ten parts. It needs no cutting code, since a reader could already choose rows. |

The counted messages wait on disk too. With 1,000 MiB allowed, two such hours took 82 and 72 s of CPU, in nine and eight parts. That is no faster than before. Nearly a third of it goes on making the waiting messages
into tables twice, once for the table of words and once for the summaries.

Parts also gave a wrong answer in one case: a name that was freed and given at one instant was judged by only a part of what it had said. Such names are now read first, as in a long query.

The sizes of parts and ranges come from estimates. A record took 600 bytes with three sightings, but 980 with twenty and with netsplits, so we now allow 1,000. If an estimate was too low, every hour's try failed in the same way. The lead now tries again at once with half, and then a quarter.

## The refresh's lag

On a node with a full lane's three days, seven refreshes took 0.93 s at the median without long results, 0.86 s just after a pass, and 0.80 s in the middle of one. The differences are noise, which was about 0.1 s.

## Accuracy at this size

The first hour of 2,000,000 users gave four of the 36 planted crews exactly, and no other group. 20,000 users gave as many, so size cost nothing there. The other crews post in their own rooms or in one, and periods are meant to find them.
But 7,400 words passed the screen at full strength, for 2,048 places. So in a large cluster's first hours, a campaign that shares only a name can be crowded out.

Crews that say a word dozens of times in each visit never count as repeating it, since the screen holds visits against messages. Counting messages found both planted farms in a day of 20,000 users, and changed nothing on 50 new scenes.
We did not keep it. Periods find such crews, and it would bring busy bots and bridges before a judge that has never seen any.

Those 50 scenes gave a member F1 of 0.91, with 0.1 innocent groups a day. The misses have no one cause, and most are the judge's doubts about brigades, shills and hijacked accounts. So we did not try again for 0.9 on kinds that are left out of the fit.
