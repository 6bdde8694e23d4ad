# Counting by who reported each message

Release 0.4.0 merged equal copies on arrival and forgot their relays. Stamps, marks, a vote and a watch for far clocks all guessed that back
from samples, and each new mix of faults needed another guess. Beside three right relays, one that was 30 s slow and cut texts, and another that
only cut them, made 100 messages count as 200 with no clock listed. About twenty such ways to miscount were known.

From format level 5 a message is saved with all its relays, so [five rules](../docs/internals/counting.md) replace those guesses. This entry supersedes what
[same-message.md](same-message.md), [clocks-are-found-once.md](clocks-are-found-once.md) and [far-clocks.md](far-clocks.md) say of clocks.

## How it was measured

Seeded scenes of about 1,200 messages keep their own truth. People edit, rename and reuse ids. Up to a third of the relays are off, step, lag, are hours
behind or stamp a backlog on sending, and some cut or restyle texts or keep old names. Each cell is messages that count twice, are lost, have the wrong
person, and have the wrong range. Eight scenes a cell, on a real cluster. The rules were tuned on these scenes.

| Relays, and how many see a user | Messages | 0.4.0 | Now |
|---|---|---|---|
| 12, 3 | 10,290 | 207, 5, 70, 51 | 33, 4, 5, 41 |
| 12, 3, other seeds | 9,681 | 124, 1, 52, 51 | 1, 1, 8, 50 |
| 2, 2 | 9,675 | 1,973, 126, 174, 287 | 11, 134, 71, 276 |
| 2, 2, other seeds | 10,089 | 3,421, 97, 394, 376 | 22, 90, 175, 339 |

With 20 of 60 relays to a user, none of 9,461 messages was miscounted.

## Measuring a clock

These are the same four counts for 24 scenes with 12 relays and 3 to a user, counted without a cluster. The rules were tuned on them.

| Step | Of 29,378 messages |
|---|---|
| Each message's own majority, counted again twice with less weight for relays that are often off | 315, 16, 192, 198 |
| Also weight by how many relays each has agreed with, tally errors by size, and drop rare ones beside a steady one | 39, 17, 40, 133 |

A user's relays are fixed, so three relays that share an error are the majority of all that user's messages. The share of lost votes then says little: right and
wrong relays both lose about half. What tells them apart is that the wrong ones agree only with each other. A 64-bit mask of each relay's partners shows that, and
travels with the list of relays heard. The full graph of pairs would too, but it has 80,000 edges at 400 relays.

Four guesses were wrong. The first two were mended in one step, so their figures are not each one's alone.

- **An altered text at another time shows a wrong clock.** With right clocks and three relays at random for each message, that lost 14 edits of 12,258. Asking that
  the relay also alter texts when it is in time, three times in the slot, brought it to 4.
- **The earlier side of a tie shows nothing.** Of two relays, the earlier then looked never to be right, and one edit made it wrong too. Counting its ties as unopposed took
  the wrong persons in eight scenes from 212 to 36.
- **The least and the most error of a slot are enough.** One edit stretched 3 s to 108 s. Votes are now tallied by the size of their error.
- **A tenth of a relay's sightings shows a wrong clock.** In the fault trials a right relay sometimes stamps a copy seconds late, and a slot is 2 s. A small relay then reached a tenth
  by chance, abstained, and had its lines shifted across renames. That failed 18 trials, and after a first mend still 12 of 60 seeds of the same traffic without a cluster. A gap with
  no majority now moves nothing until it fills most of a range, and a relay that errs only at times keeps its vote. None of 500 seeds fails, in 29,000 answers.

With two relays nobody can say which is wrong. The earlier is believed, since lags are commoner than slow clocks. But a cluster refuses times that are far ahead,
so a gap of whole time zones must be the earlier relay's.

## The table

Findings used to only grow, which ends reissues but keeps a blame that partial data caused. A range now replaces what the table says of its own slots. Two ranges could
undo each other, so each slot has one range that measures it, and a range may change the table only four times between reviews.

Only wrong clocks are stored. Listing every measured relay would put 24 KB more into each head and plan, and is not needed: any relay in a disputed message is measured by
that message. When the table is full, one entry stands for all that it lacks, so their cut copies still count once.

The first design joined a wrong clock's cut text to any longer one. It now joins them only if its measured error accounts for their gap, which keeps an edit when that
relay alone saw one side of it.

## Far copies

| Option, by reasoning | Outcome |
|---|---|
| Save a note of each twin in the other's slot | Exact, but it is a new stored record to erase, back up and expire. It cannot be written below level 5, and takes effect a refresh later. |
| Each reissue and query searches a key file | No state in the head, but a node that has just started must read a day of objects before it can answer. |
| **Search at each review, and link the slots** | Built. A range reads linked slots in every lane, so copies under another name meet too. |

A link costs a reissue as many rows again as its slots hold, up to two million a lane. First results read none. Keys are kept in memory at 20 bytes a message, and thinned past
1/64 of it. At Lanternet's load that keeps the last 80 minutes whole, and about 8% of the rest.

## Older records

A record of level 4 has one mark, and stamps if it was sampled. Release 0.4.0 let a marked copy give way where another relay's steady error accounted for its gap, in case the
sample had missed a small relay. Beside a slow relay, that gave a late copy's time to messages of right relays, and failed an upgrade's trial. The guess is gone.

## What it costs

One seat of 400: 112,500 messages with 20 sightings each, and as many in the look-back. CPU milliseconds for the last window's table and for counting, on a busy machine.

| Traffic | 0.4.0 | Now |
|---|---|---|
| All copies have one time | 9 + 30 | 9 + 42 |
| The same, and one relay cuts 4% of all messages | 10 + 213 | 9 + 400 |
| Each relay stamps its own time | 275 + 1,310 | 13 + 70 |
| The same, with three wrong clocks | 205 + 3,167 | 11 + 572 |
| The same, and one of those cuts texts | 221 + 2,291 | 12 + 1,896 |

The 12 ms in the first row are for counting each relay's sightings, which says who is unmeasured. They are 0.15% of the lag. Texts that may be altered copies are compared in
Python, at 80 to 400 microseconds a message.

With no clock off, a refresh has no more hops than before. Any sighting that is off adds two, and a close vote four more. If the table changes, names are resolved a second
time. Each review adds a question to every node, and scans each new window once more for its keys.

## What is left

- Where both of two relays cut texts, an edit past the cut is the same text twice, and counts once. That is most of what two relays lose.
- A message that only a wrong clock saw keeps that time, which is most of the wrong ranges. Correcting it would list a time that no relay gave.
- Two renames at one instant are one person's in the ranges that can see the middle name's messages, and two people's later. Saving the first reading would need a record that
  the lead writes, and splitting is the safe side.
