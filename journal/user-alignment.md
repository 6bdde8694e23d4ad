# Aligning users across relays and names

## The problem

One person reaches Shoal through about 20 relays, and after a netsplit under two or more names. If their messages stay
in two rows, both rows look half as active, and each copy of a message looks like a second user saying the same thing at
the same moment. That is exactly what the detector looks for.

## Lanes by name, so that factors never need aligning

The first design's answer stands: a name's hash picks its lane, so all sightings of a name meet at one owner, and a
person's row is whole on one node. Lanes by room or relay would split rows, and user factors would have to be matched
across summaries. What is left is renames, which put one person's names in different lanes.

Records are saved under the name that spoke, and names are resolved when a result is made. Resolving at ingest would
make the saved data depend on whether an alias arrived before or after a message. Only rows whose person lives at
another seat travel; the others are renamed in place, so their keywords are not made again.

## Following chains across seats

`same_as` is resolved at its alias's own time, so an alias has one person whichever message asks. The work is therefore
per alias, not per message. Each link of a chain is at another seat, and costs two all-to-all exchanges.

| Option | Verdict |
|---|---|
| Give every seat all aliases | Not built. If 2% of lines are renames, a day holds 86 million. |
| Only the aliases that are asked about walk | Cheap, but one link a round: anyone who renames 1,000 times makes every refresh take 2,001 exchanges. |
| Every alias walks, with pointer doubling | log(length) rounds, but every refresh pays for a day of aliases that nobody spoke under. |
| The first for four rounds, then the second | Chosen. The root has since taken over the last rounds: see [depth.md](depth.md). |

My first guess was that doubling among the aliases that are asked about would be enough. It is not: the front of the
walk only ever meets aliases that have not started, so it still gains one link a round.

CPU seconds and exchanges for `counted` on one seat with 114,000 messages from 5,000 names, the median of three runs on
a busy machine. "Asked only" is commit 77e6bc0 with `_LAZY_ROUNDS` set out of reach.

| Aliases | Asked only | Chosen, as in 77e6bc0 | Chosen, walks changed in place |
|---|---|---|---|
| None | 0.01 s, 0 | 0.03 s, 0 | 0.03 s, 0 |
| 5,000 guests | 0.02 s, 3 | 0.04 s, 3 | 0.03 s, 3 |
| 200,000 guests | 0.21 s, 3 | 0.32 s, 3 | 0.28 s, 3 |
| 5,000 guests and a chain of 1,000 | 0.71 s, 2,001 | 0.16 s, 29 | 0.08 s, 29 |
| 200,000 guests and that chain | 0.84 s, 2,001 | 2.4 s, 29 | 0.69 s, 29 |
| 1,000 people who each changed name and back 10 times | 0.55 s, 41 | 0.78 s, 19 | 0.20 s, 19 |
| 5,000 people who each did so 20 times | 25 s, 81 | 12 s, 21 | 3.8 s, 21 |

In the first three rows the first two columns run the same code, so their gap is the machine's noise.

The last row is the weak spot: a full day in which every user's aliases each name the previous name. Relays that name
the person's first name instead get the third row. Doubling over integer arrays should cut it; I did not build that.
Caching an alias's person between refreshes is wrong as it stands, since the oldest links of a chain expire.

## Loops

Time never rises along a chain, so a loop's aliases all have one `ts`. Going from a to b at 10 and from b to a at 5 is no
loop: it ends at a, which had no alias at 5. Treating "this name was seen before" as a loop gets that case wrong.

The textbook way to find a loop under doubling waits log(all aliases) rounds. Instead each walk carries the smallest
alias that it has passed. When two joined stretches have the same smallest, that alias was passed twice, so it is on a
loop and is the loop's smallest name. A smaller name on the way into the loop does not win.

## Copies

One sort of (id hash + person) finds the few rows that share a key. Only those are ordered by time, and only their
earliest copies are decoded to compare room and text. Ties then go to the smallest name that spoke, so that evidence does
not depend on row order. Ids compare by 64-bit hash, within one person.

`tests/analysis/test_people.py` holds all this against a plain recursive reading of the rules, on 120 random sets of
aliases, each split three ways over 1 to 19 seats.
