# A third off a seat's CPU

## The problem

On 100 real one-core machines the lag was 5.7 to 6.5 s, against a target of 5.5. Confirming took 1.15 s and the screen
0.88. With three times the users a seat, every phase took 2.3 to 4 times as long, so it was CPU and not the network.
At 400 seats a refresh also moved 1,457 MB, against a limit of 1,400. [depth.md](depth.md) tells what came before.

## How it was measured

`benchmarks/growth.py` ran 100 seats and 500,000 users, and single seats were replayed from the payloads that they had
received. A timer charged the thread's CPU time to the running line each millisecond. cProfile misled: it made the many
small calls look three times as dear. The machine had a load of about 200 on 32 cores, and one replay's time moved by
up to 40%, so the gains below are a function's own, from one profile before and one after.

Wherever the wire did not change, a replayed seat sent the same bytes as before. Whole runs gave the same 36 groups,
member for member, on either side of these changes.

## What each change gained

In ms, on an ordinary seat unless said. Commit c814cad came in between and multiplied the candidates, so rows marked *
start from more work.

| Change | Commit | Gain |
|---|---|---|
| Signatures' weights added up in C; users with no act dropped before any logarithm | 2958cf9 | 49 to 24 |
| The screen's marks in C | 2958cf9 | 31 to 7 |
| The timing Gram matrices in C, as triangles | 2958cf9 | 25 to 6 |
| Keyed totals added in C | 2958cf9 | 11 to 5 |
| Small arrays get a cached header | d93abb5 | Not timed by itself |
| A payload lists its rooms once, and keys hold their ranks | 033abff | The screen from 211 to 178 MB, and from 825 to 722 at 400 seats. It costs 5 ms. |
| * Each Gram matrix searched on a seat of its own | a440ec0 | The first round's slowest seat from 82 to 44 |
| * Tallies merged without a sort | a440ec0 | 21 to 11 on a seat that learns |
| * Verdicts travel as columns; the root finds its reasons while it waits | a440ec0 | Not timed by themselves |
| * A rejection's features stay with the seat that judged it | 0602d13 | Confirming from 126 to 115 MB |
| * A message's sum is tested as words are added, and only suspects' messages are listed | 1d7f564 | 41 to 25 |
| Words copied span by span | 9f41449 | Copies of the table from 14 to 10 |
| Repeated pairs found with a table for each user | 0ee7615 | 5 to 3 |
| Shared answers squeezed with their arrays unpacked, at zstd's level 9 | ca13562 | 20 MB at 400 seats |

## Old and new in turn

Three turns, each the best of five replays, in ms. Both have the same rules and candidates.

| | c814cad | 0ee7615 |
|---|---|---|
| An ordinary seat | 583, 497, 484 | 285, 402, 275 |
| Of it confirming | 293, 244, 259 | 85, 128, 76 |
| Of it the screen | 119, 116, 117 | 102, 126, 110 |
| A seat that searches a Gram matrix | 612, 583, 693 | 419, 490, 496 |
| The root | 646, 585, 580 | 501, 449, 408 |

Nearly all the gain is in confirming. The screen spends on ranks a part of what its marks save.

## The number of seeds decides the bytes

Every seat receives every signature and verdict, so those bytes grow as seats times candidates. Counting four repeats
of entries in no burst (c814cad) took confirming from 77 to 128 MB at 100 seats, and a whole refresh at 400 seats to
1,805 MB, of which confirming was 691. No coding closes that gap: dropping a row's duplicate signatures before they are
sent would save a sixth of their bytes.

We also tried counting four only where bins are wider than 30 s, which leaves long ranges as they are. One run each, at
400 seats and 2,000,000 users:

| | 0602d13 | 0ee7615, with that rule | ca13562, with that rule |
|---|---|---|---|
| MB in all | 1,805 | 1,409 | 1,389 |
| Of it confirming | 691 | 303 | 284 |
| Path, s | 1.61 | 1.17 | 1.27 |

Each found 35 groups, but the rule changes some members. We did not score that change.

## What did not pay, and what is left

- **We took matching to be waiting on memory.** One record for each message, fetched early, gained a fifth. Not listing
  the 96% of tokens that make no act gained twice that.
- zstd's other settings made the planes larger, or slower to pack.
- We expected 23% off the screen from one payload's keys. Counts, answers and the other sums dilute it to 12 to 16%.
- Nothing more was moved into the grace. What can be finished exactly without the last window (numbering names, the
  earlier period's stubs, clock votes) is about 10 ms. Words' totals and rooms' sizes need the last window.
- An ordinary seat's profile is now flat: packing and unpacking 60 ms, matching 25, cells 24, merging 17, one sort 10.
- The bound of 80 hops still fails for very many deep aliases. Making the root finish them all would hold it, but put
  all their links through one seat, which we expect to take longer than the hops that it saves.
