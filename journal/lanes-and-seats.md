# Users, lanes and seats: sharing a failed node's work, and growing

## The problem

A user's lane was their hash modulo a fixed number, and a lane was analysed by the seat that read it. Two faults followed.

- A failed node's crew mate took its whole lane, with no tables ready. Every step then waited for a seat with twice the
  work. With Lanternet's load on 24 nodes, a refresh went from 23 to 46 s to 111 to 136 s.
- After growing from 12 to 50 nodes, only 14 held any window.

Both need a window's users to go to several seats, so they share one mechanism: `refresh/work/handover.py`.

## Who cuts a window

| Option | Outcome |
|---|---|
| Each stand-in fetches the lane's objects, and keeps its share | Not built. With seven stand-ins, two holders send the lane seven times, and a day's 576 alias objects too. Worse, one stand-in may find a window missing that another has read, so coverage would need a vote. |
| More lanes than nodes, so that a node's lanes go to different mates | Not built. It multiplies seals, objects and parcels on every day with no fault, and only two mates hold the data. |
| One seat reads the lane, and deals the raw records | Chosen. Reading, coverage, drafts and missing windows stay as they were, so each window counts once by construction. |

The reader is the mate that fills the absent seat, since it has the objects on its disk. It deals to its row and column,
which it must have links to anyway, least loaded first. It deals raw records, and not tables, because making the table is
the larger cost and is then shared too. CPU seconds for one window of 312,000 messages, a 24th of Lanternet's slot, cut in
seven, while tables were still made in Python:

| Reader: unpack, deal, encode | A share's table | The whole table | A share's stubs | The whole stubs |
|---|---|---|---|---|
| 0.07, 0.04, 0.11 | 0.20 | 2.04 | 0.05 | 0.70 |

Shares are not cached, and not compressed. A node that stays away therefore costs each refresh that dealing again: about
2.6 s of its mate's core at that size, with the look-back. Nobody keeps tables for another's lane any more.

A stamp had no name, so it could not follow its message. A seat with only some of a message's stamps can outvote the right
clock, so a stamp now carries its name's hash.

### Results

24 nodes, 2.7 million messages with no look-back, a query just after each of three kills. The machine was shared and far
overloaded, so only CPU seconds are given, and the lead is left out. Every answer had the same signature.

| CPU seconds in the query | Busiest node | Median node | Hops |
|---|---|---|---|
| No fault | 0.70, 0.71 | 0.49, 0.50 | 56 |
| The mate takes the whole lane | 1.06, 1.13, 1.13 | 0.61, 0.59, 0.63 | 56 |
| The lane is split | 0.83, 0.86, 0.86 | 0.57, 0.56, 0.65 | 57 |

With the split the busiest node is no longer the mate. Live, on 24 nodes at 62,000 sightings a second with a range of 180 s,
the lag was 7.7 s with no fault, and 6.7, 7.2 and 6.9 s with an owner, the lead and an owner killed at the period's end.
Lanternet's whole load was not run for this entry.

## How lanes grow

| Option | Outcome |
|---|---|
| Hash modulo the new number | Every new lane takes from every old one, so a day of aliases crosses the whole grid in each refresh. |
| Split each lane in `k` | From 12 to 50 nodes, 48 lanes leave some nodes 0.69 of an even share, and 60 give some seats two lanes. Adding one node to 400 doubles the seals. |
| Split only as many lanes as there are new nodes | Lanes differ twofold: from 12 to 13 nodes, one holds 0.72 of an even share. |
| Rewrite old windows under the new lanes | Seals would change, and every promise rests on their never changing. |
| Put names on a line, and cut it into equal stretches | Chosen. Any number is even, a new lane takes from at most two old ones, and the founding cut is release 0.1.0's modulo. |

Only the last was built; the others' figures are arithmetic.

The number of lanes is a function of the slot, and not of the slot's roster. A slot that closes unopened has no roster,
yet every seat, reissue and `verify` must agree on how many empty windows it has.

A request's records are dealt before it is known which slot will take the late ones. While lanes grow they are dealt by
piece, the users who share a lane under every number in play, so that a parcel can move on whole.

Old windows stay with the crew of their lane's number. Moving them would even out the disks a day sooner, and copy nearly
everything once more.

### Results

    python -m benchmarks.joining --nodes 12 --to 50 --window 20 --horizon 80 --seed 2

60,000 users and 30,000 sightings a second, on an overloaded machine. In each run, a range across the change and one after
it matched the central run, and no window was missing.

| Run | A node's share, of an even one | In the first result | Lag, s |
|---|---|---|---|
| Seed 0, 30 s windows | 0.66 to 1.15, by the holders at sealing | 99.7% or more | 6 to 25 |
| Seed 1 | 0.89 to 1.13 | 99.3% or more | 5 to 21 |
| Seed 2 | 0.90 to 1.09 | 100.00% | 4 to 6 |

The first run counted the holders that a result lists, where a slow third holder is absent until repair. The others
waited for repair. The last also checked that the range across the change had every sighted message.

## What went wrong

- A hop whose calendar lagged the growth was given a lane that it had never heard of, and crashed. The simulator found it
  in 3 of its first 350 seeds. Any node may act as owner, so the hop now picks another lane's.
- New nodes were put at the ring's end. That was harmless while they had no lanes, but three from one zone would now have
  made a crew. The ring is reordered whenever that puts fewer crew mates in one zone.

## Left as it was

Lanes never get fewer, so draining a node gives another two lanes until a node is added.
