# Which C to keep, and the rules back in Python

## The problem

The C had grown to 3,335 lines in 17 modules. It held the screen's rules and thresholds, some constants existed in both languages, and
XXH3 was written out a second time. Several modules had never been measured against numpy. We wanted the rules in Python, no module
that saves under 2%, at most 2,400 lines, and a refresh and ingest within 5% of their speed.

Twelve modules and 2,756 lines are left, each with its reason below. Results are unchanged, and so is ingest. **A seat's analysis needs 4% to
12% more CPU, so we missed the 5%.**

## The analysis

`python -m benchmarks.one_seat FILE --native` replays one seat, with each module and with numpy or scipy in its place, and checks that the
seat sends the same bytes. The large seat is one of 4, with 83,000 users and about 2,400 ms. The small one is one of 49, with 5,000 users and
about 210 ms. Times are the large seat's, the median of three turns, on a busy machine. Gains are shares of the seat's CPU.

| Module | Lines | C, ms | Without, ms | Gain, large seat | Gain, small seat | Outcome |
|---|---|---|---|---|---|---|
| `cells` | 181 | 287 | 621 | 13% | 7.3% | Kept |
| `spans` | 36 | 243 | 590 | 14% | 2.2% | Kept |
| `merging` | 106 | 78 | 281 | 6.0% | 8.1% | Kept |
| `gram` | 35 | 16 | 144 | 4.7% | 6.6% | Kept |
| `matching` | 137 | 47 | 146 | 4.2% | 1.9% | Kept |
| `fields` | 72 | 21 | 55 | 1.2% | 1.4% | Removed |
| `hashes` | 38 | 12 | 33 | 0.9% | 0.8% | Removed |
| `pairs` | 79 | 21 | 36 | 0.6% | 0.5% | Removed |

We expected `spans` to go. Its large figure is mostly page faults for numpy's array of indexes, and varied from 124 to 351 ms with the C.

`numbers` (110 lines) saves bytes, not CPU. Against the numpy packer that it replaced, the large seat's incoming arrays take 12.4 MB and not
18.6, and the small seat's 2.2 MB and not 3.1. Packing and unpacking them takes 259 ms against 142 on the large seat, and 59 against 66 on
the small one. It is kept, because bytes are dear across regions.

## Ingest and tables

Nanoseconds for each record, the best of three turns, on 231,654 generated sightings in requests of 900. The Python side may use the C that
cuts a blob into records, which flatters it. Six nodes at 30,000 sightings a second each spend about 6,800 ns on a sighting, so 2% is 140 ns.

| Module | Lines | Job | C | Python | Outcome |
|---|---|---|---|---|---|
| `lines` | 635 | Parsing | 125 | 1,156 | Kept: 15% of ingest |
| `copies` | 174 | An owner's filter | 44 | 311 | Kept: 3.9% of ingest |
| `copies` | | A hub's filter | 54 | 124 | |
| `dealing` | 128 | Records to windows | 39 | 282 | Kept: 3.6% of ingest |
| `blobs` | 243 | Sorting a window | 192 | 355 | Kept: see below |
| `blobs` | | Framing it, and back | 38 | 171 | |
| `blobs` | | Times, sizes and names | 28 | 610 | |
| `blobs` | | Nicks | 12 | 316 | |
| `columns` | 73 | A table's columns | 64 | 776 | Kept: see below |
| `speakers` | 111 | | | | Two functions moved to `blobs`; the third repeated one of them |

`blobs`, `columns` and `keywords` work on the last window after it closes, while the refresh waits. The large seat's last window has 310,000
messages, so by multiplication the first two save it 0.27 s and 0.22 s, against 2.4 s of analysis. `keywords` (697 lines) makes a table
[about five times as quick](keywords.md). Shared headers are the other 201 lines.

## The screen's rules

| Option | Large seat, ms | Outcome |
|---|---|---|
| Marks: rules in C, as before | 65 | |
| **Marks: all in numpy** | 160 | Built |
| Marks: sums in C, rules in numpy | A fifth to a quarter less than that | 1% to 1.5% of the seat, so dropped. The commit is "Try adding up the screen's sums in C". |
| Cells: rules in C, as before | 359 | |
| Cells: numpy, with only the sort in C | 557 | Fetching each token's message was 159 ms of it. |
| **Cells: one C pass to look up, rules in numpy, one C pass to count** | 415 | Built |

Most of what the marks now cost is the rules themselves, on tables of words by bins, and no loop that is merely given numbers can take that over.

## What we won back

| Change | Large seat, ms |
|---|---|
| A common word's pooled cells are counted without a sort | 141 to 106 |
| The index reads the table in place, where leaving out loud senders had copied every keyword | 50 to 13, and 145 MB less |
| The caps are worked out once, not twice | 47 to 25 |
| Stamps are voted on only where their times disagree | 39 to 12, on a busier machine |

Three guesses gained nothing: building the packer for AVX2, looking up marks in blocks, and sorting messages with their places packed into the
keys, which was slower because the places displace the bins. Reading the table in place also changed a count that came from the table's length.
The replay's digest showed that at once.

## Old and new in turn

Release 0.2.0 against all of the above and the [new rule for copies](alike-texts.md), before the detector's later changes. Four turns on an
otherwise idle virtual machine, each the best of several replays, on a new seed.

| Turn | Large, old, ms | Large, new, ms | Small, old, ms | Small, new, ms |
|---|---|---|---|---|
| 1 | 3,673 | 3,827 | 300 | 337 |
| 2 | 3,640 | 3,826 | 295 | 317 |
| 3 | 3,967 | 4,329 | 313 | 326 |
| 4 | 3,861 | 4,232 | 297 | 324 |

All the loss is in the screen. With its modelled network, `benchmarks.growth` gave 49 seats a path of 0.90 to 0.95 s before, and 0.97 to 1.02 s after.

Ingest on six nodes, just before and after the changes to its C, gave 128,000 to 157,000 sightings a core-second and 126,000 to 152,000, in four turns.

On three new seeds with 20,000 users and heavy outages, the old central run, the new one and a new cluster of three gave the same counts, members,
keywords and scores. The fits agreed to 15 digits.

## xxHash

| Option | Outcome |
|---|---|
| A copy of its header in the tree | Thousands of lines that we would have to keep up to date. |
| The system's library | Installing would need more than a compiler. |
| A build dependency that ships the header | By our reading only very large packages do, such as pyarrow. |
| **Call the functions that the `xxhash` package's extension exports** | Built. |

The package does not promise those exports, so its major version is bounded. We checked 3.4.1, 3.5.0, 3.6.0 and 4.1.0. The hashes can no longer be
inlined, which did not show: a table took 433 to 494 ns a message before, and 447 to 459 after. The filter of copies had a hash of its own, made
from XXH3's parts, and now uses XXH3's 128 bits with a secret, at the same speed.

## The whole release against 0.2.0

These are the two releases in turn, three times, on a quiet machine with each node pinned to one core, and a replay clock. They include
every change between them, so also seat processes and the wider judge. Both found 36 groups in the same messages.

| Figure | 0.2.0 | 0.3.0 |
|---|---|---|
| A first result on 25 nodes of 5,000 users, s | 1.35, 1.13, 1.04 | 1.42, 1.19, 1.12 |
| A first result on 3 nodes of 50,000 users, s | 3.35, 3.57, 3.86 | 3.84, 3.72, 3.61 |
| The third query on those 3 nodes, s | 2.46, 2.49, 2.65 | 2.68, 2.87, 2.76 |
| CPU of the 25 nodes for ingest, the result and three queries, s | 156, 135, 133 | 164, 159, 155 |
| The same for the 3 nodes, s | 66, 66, 70 | 73, 72, 73 |

By the medians, a first result on one core is 4 to 5% slower, a query 11%, and the nodes use 9 to 18% more CPU in all.
