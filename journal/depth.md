# The analysis's hops, bytes and CPU

## The problem

On real machines the refresh was 372 hops in a row, and each waited for the slowest machine. With Tucker3 shipped once
as [a summary](summary.md), 102 were left, and 82 once confirming took four trips. The limits are 80 hops at any size,
1,400 MB at 400 seats, 42 MB for a node, and a second of CPU in a row on this machine.

## How it was measured

`benchmarks/growth.py` now runs all of `examine`, on real records with netsplits, 400 relays and a period to look back
over. Hops and bytes are counted. **The network is a model**, as in [sums.md](sums.md): at 5 ms a hop and 0.1 ms a payload,
it is about 0.35 s of each path below. The machine had a load of 30 to 150 on 32 cores, and CPU times moved by a
quarter with it. Single seats were therefore also replayed from their recorded payloads, keeping the best of six runs.

## The floor

A seat of 5,000 users has 1.1 million tokens and 570,000 cells to count. Sorting the tokens takes 15 ms. Each cell is
made, sent twice and answered twice: about 60 ns at best, so 35 ms. Two copies of the table are 10 ms. That is 60 ms
for identity, index and screen, which took 215 and now take 170. The rest is some hundred numpy passes of 1 to 4 ms.

Seven sums each need the one before: totals, word uses, cells, phrases, rooms, scale and Tucker3. With four rounds of
confirming and the way to the root, that is 46 hops before any alias.

## What each change gained

At 100 seats, unless said. Each commit that we ran gave the same 36 groups, member for member.

| Change | Commit | Gain |
|---|---|---|
| Small sums in two hops: every seat merges along its row, then its column. Clocks ride with the relays. | d5856cf | 4 hops |
| "Is anyone unfinished?" rides on the aliases' own exchanges | d5856cf | 12 hops with chains of two |
| Counts, coverage and caps climb the tree last, behind the groups | d5856cf | 6 hops, less 2 at the end |
| Seats know their own members, so the root does not list them first | a1140a6 | 4 hops |
| Integers coded by their length, in C | 0bf6244 | Index and screen from 365 to 288 MB |
| Rooms' codes ordered by size | dfecdd2 | 17.8 to 17.1 bits a key |
| The scale's answer is a verdict, not two floats | eb28f55 | 26 to 18 MB |
| 32 bits of a text's hash, not 36 | 2fffad9 | 6 MB |
| One zstd frame over a row's signatures or verdicts | 2fffad9 | They shrink to 40% |
| Sorted keys merged by a tree of losers, in C | 0bf6244, 62db9a4 | 22 ns a key with masks, 10 ns with conditional moves |
| The screen's cells counted in C | f19314e | With the merge and the codec, a leaf's screen from 151 to 113 ms |
| Loops built for AVX2 as well | 62db9a4 | Cells 23 to 19 ns a token; unpacking 5.3 to 4.3 ns |
| Shared sums finished on five rows, not one | d953aaa | The root's confirming from 190 to 130 ms; a leaf's rose by 6 |
| Heavy sums go straight to their owners | 736b837 | Two hops and one merge for each. Not timed by itself. |
| Pages mapped during the grace | 9608f86 | A first run's faults from 17,100 to 5,700, and its system time from 0.06-0.27 s to 0.06-0.09 s |

numpy came first for all three C loops, and is in commit 19d048d. It needs some forty passes and a sort to make the
cells, and a sort to merge keys that are already in order. The rules that read the counts stay in Python.

## Old and new in turn

100 seats and 500,000 users, three runs each. The new commit also has some changes to the rules of confirming.

| | 19d048d | 7259631 |
|---|---|---|
| Hops | 82 | 58 |
| MB in all, and at the busiest seat | 463, 9.9 | 358, 7.6 |
| Path, s | 1.30, 1.43, 1.36 | 1.16, 1.08, 1.13 |
| CPU of the busiest seat, ms | 649, 794, 701 | 632, 574, 648 |
| The root replayed, ms | 511, 527, 518 | 417, 417, 412 |
| A leaf replayed, ms | 334, 326, 319 | 288, 276, 278 |

**We expected more of C.** A leaf gained only 15%, because its profile was already flat.

At 400 seats and 2,000,000 users, one run each, with the same 35 groups:

| | dfecdd2 | 7259631 |
|---|---|---|
| Hops | 62 | 58 |
| Path, s | 2.26 | 1.44 |
| Of it confirming | 1.11 | 0.52 |
| CPU of the median and the busiest seat, ms | 763, 1,397 | 518, 760 |
| MB in all, and at the busiest seat | 1,772, 15 | **1,457**, 12 |
| Of those: index, screen, scale, confirming | 294, 830, 132, 464 | 267, 825, 79, 248 |

**The bytes miss their limit by 4%.** The ways to close that are in the last section.

## Chains of renames

No way to follow chains in a fixed number of rounds leaves every seat with only its share: some seat must see the links.

| Option | Verdict |
|---|---|
| Doubling alone | 8 hops for each doubling before, 4 now, but a chain of 1,000 still takes ten |
| Every link to the root at once | Not built. A day of the generator's netsplits makes about 860,000 inner links at 2,000,000 users. |
| Resolve before the period ends | Not built. A late alias in the last window can change any link, so all would be checked again. |
| Three lazy rounds, then all aliases walk, and the root finishes them once 20,000 or fewer are left | Chosen |

A chain of up to 20,000 links then costs 10 hops more than usual: 68 at both 400 and 1,000 seats. While more walks than
that are unfinished, each further doubling adds 4 hops. A day of Lanternet's netsplits beside such a chain would need two,
by our reckoning. So 80 hops allow three, and **the bound fails if over 20,000 aliases lie more than about four links
deep**. It then grows with the logarithm of their depth.

## What did not pay, and what is left

- **The cells are near their entropy.** A key takes 16 bits, and its count and answer one each. Coding a gap's length by
  the one before would save 3%, by its measured entropy.
- A dictionary of rooms for each payload would save about 60 MB at 400 seats, by our estimate. [It saved 103](seat-cpu.md).
- Sending the cells straight to their owners at 400 seats would save 330 MB, but takes 1,600 payloads a seat.
- Tables' names are numbered again at each refresh, and the sample of loud senders copies the table. On a seat of
  1.9 million messages those are 0.24 s and about 0.4 s, of 6.4 s on the busy machine.
