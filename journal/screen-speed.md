# A shorter path through the index and the screen

We wanted half the critical path, with the same output. We missed that: the path is 0.6 of what it was on a crowded
machine, and 0.74 on a quiet one. A seat of 5,000 users needs a third of the memory, and 0.57 of the payloads.

## The problem

On 319 slow machines, the counts took 4.4 to 7.3 s of a 15 s refresh. The index and the screen made seven keyed sums, one
after another, and two tree sums. Each keyed sum is four all-to-all hops, and each hop waits for the slowest seat.

## How it was measured

`benchmarks/screen.py` gives each seat a process and its share of a generated period. CPU time, bytes and payloads are
measured; **the network is the model of [sums.md](sums.md)**, with no ingest and no stalls. The new code has not run on
real machines. A fingerprint of all entries, weights and talk marks was the same for old and new in every run below,
and for any number of seats.

For profiles we recorded one seat's payloads in a run of 400 seats and 2,000,000 users, and replayed it alone.

## What we found first

That seat has 1.11 million tokens, and 86% of them belong to the 4,001 words that have over 10,000 uses.

| Keyed sum | Distinct keys at the seat, its corner and its owner |
|---|---|
| Room sizes | 2,200, 820, 110 |
| Word uses | 51,000, 19,000, 5,500 |
| Copied texts | 74,000 at each |
| Marks | 526,000, 333,000, 217,000 |
| Phrases | 13,000, 10,000, 5,100 |
| Scripted bursts | 6,600, 1,800, 550 |
| Spread over rooms | 13,000, 10,000, 9,100 |

**We expected the hottest word's seat to be the trouble. It is a small part.** That word has 16 million uses but only
128,000 keys, because small rooms are pooled. Its owner holds 387,000 keys. Over the whole screen, the busiest seat
computes 15% to 30% longer than the median one.

**Our first profile was wrong.** One seat of 100 took 0.30 s, and 0.17 s once `malloc` kept its pages as a node's does.
The benchmark's command sets that.

## What changed

- **Sums share their hops** (`asks.py`). Room sizes, word uses and copied texts travel together, and so do phrases and
  scripted bursts. Bins and totals are one tree sum. Each of the four rounds that remain needs the one before.
- **Hashed keys are not scrambled**, so their owner does not sort them a second time. A large seat's slices are ranges of
  the same hash, so each slice's range is shared out afresh; otherwise a few seats would get all of it.
- **Work goes in blocks of 32,768 keys**: making keys, merging them, answering, and pairing words. Replays took 0.20 s
  with blocks of 16,000, 0.15 s with 32,000, 0.18 s with 64,000 and 0.17 s with 128,000, on a noisy machine.
- **Sorted keys are packed without zstd.** Packing and unpacking a key cost 31 ns, more than sorting and adding it.

| One seat's 1.07 million keys | Pack, ms | Unpack, ms | MB |
|---|---|---|---|
| Byte planes of the gaps, zstd 1 (before) | 19.4 | 13.1 | 2.78 |
| Tiers of one byte, with a bit for "has more" | 7.8 | 9.4 | 2.79 |
| **Tiers of 1, 2, 1, 2 and 2 bytes** | 5.7 | 7.1 | 2.82 |
| The same, then zstd -5 | 7.5 | 7.4 | 2.67 |
| The same, then zstd 1 | 11.0 | 9.7 | 2.45 |

Counts and marks still get zstd, since they shrink to a fifth of a byte each. Keeping its context cut that from 3.9 to
2.2 ms for 906,000 bytes.

## Results

Old (commit 1553d63) and new took turns, three runs each. Pairs are the median and the busiest seat. The 256 seats
ran 24 at a time on 32 cores, which slows each. The others ran 8 at a time: the 20 on a busy machine, the rest on a quiet
one.

| | Path, s | Measured CPU, median seat, s | Payloads | MB received | Peak MB beyond the table |
|---|---|---|---|---|---|
| 256 seats of 5,000 users, old | 1.06, 1.21, 1.25 | 0.58 to 0.69 | 422 | 4.0 / 4.5 | 154 / 170 |
| New | 0.62, 0.72, 0.75 | 0.37 to 0.47 | 241 | 3.4 / 4.0 | 50 / 59 |
| 144 seats of 5,000 users, old | 0.52, 0.61, 0.66 | 0.21 to 0.31 | 310 | 3.9 / 4.4 | 158 / 174 |
| New | 0.44, 0.45, 0.46 | 0.22 to 0.23 | 177 | 3.3 / 3.9 | 50 / 61 |
| 400 seats of 5,000 users, new only | 0.39, 0.39, 0.39 | 0.18 | 305 | 3.4 / 4.0 | 50 / 63 |
| 20 seats of 100,000 users, old | 8.5, 8.7, 9.7 | 5.5 to 5.8 | 240 | 39 / 40 | 654 / 690 |
| New | 5.8, 6.8, 6.8 | 3.9 to 5.1 | 127 | 35 / 36 | 664 / 688 |

Blocks save CPU when many seats compete for the memory, and little when they do not. Pairing words in blocks came last,
and took one of the 20 seats from 659 MB to 540 MB.

At 1,000 seats of only 500 users, in one run each, the path went from 0.48 to 0.39 s and payloads from 856 to 489. CPU
stayed at 0.11 s: there, half of it is the fixed cost of packing many small arrays.

## What did not pay

- A running sum in place of `np.add.at` made no difference in four replays each (0.144 to 0.168 s, against 0.140 to 0.169).
- Fetching a message's facts from three arrays, and not as one row, cost 3.2 ns a token against 1.1, and 19 against 8 on a
  large seat.
- Sending (word, room) and (word, bin) apart was not built. The seat has 235,000 (word, room) pairs, but the bins would
  have to travel twice, before and after the rooms' talk is known. By our estimate that is more keys, not fewer.

## What is left

The profile is flat: no line takes a tenth. Making the marks' keys and adding them up is over half of the time, in
about a hundred numpy passes. The tree sum is 0.04 s of the path at 400 seats, and could ride with the coverage sum.
