# Records as blobs

## The problem

A million sightings a second took 12 to 14 cores on 24 nodes. Nearly half went to a Python object for each record: one
made by the parser, and one more at each hop. Each message is sighted about twenty times, so 95% of those were made only
to be dropped.

## Libraries first

Nanoseconds a line on one core of a busy machine, the best of three, on 261,547 generated lines in requests of about 900.
In the second column a third of the words and names are in other scripts, half of them as escapes.

| Parsing | ASCII | Other scripts | What it still lacks |
|---|---|---|---|
| Before: msgspec for each line, and Python | 1,686 | 3,661 | |
| msgspec `decode_lines` | 427 | 1,231 | Folding, encoding, hashes, line numbers |
| orjson | 541 | 1,111 | The same; one bad line fails all |
| pysimdjson, to objects | 639 | 1,772 | The same |
| pysimdjson, the tape only | 75 | 238 | Any way to read it but an object for each value |
| yyjson, the document only | 96 | 321 | The same |
| pyarrow `read_json` | 1,653 | 1,834 | The same as orjson; one type for a column; 190 MB |
| **`native/lines.c`** | **273** | **600** | Nothing |

Every binding either makes the objects, or stops at a tree that only C can walk cheaply. Linking simdjson or yyjson would
mean a system package or a copy in the tree, to replace 170 lines of `json.h`. Their tapes show the floor: reading the
JSON is about a third of our time, and the rest is the work that they leave out.

| For each record, ns | Python | pyarrow | numpy | C |
|---|---|---|---|---|
| Dropping copies | 470 | 266 | | 225 |
| The union, in order | 1,220 | 947 | 2,206 | 324 |

The pyarrow figures leave out making its array from the wire's bytes.

## Choices

- **A blob has no framing.** MessagePack delimits itself, so merging is a `join`, and one record is a blob too.
- **Stored formats stay.** Batches and objects are lists of byte strings, as before, and have the same digests. Adding
  the framing costs 42 ns, and only after copies are dropped.
- **Copies are compared whole.** A set of 64-bit hashes would be smaller, but a collision would drop an acknowledged record,
  and a sender can make XXH3 collide. The index's hash is keyed for each process, and no order depends on it.
- **Each rule is written once.** C decides what is a record, and Python holds the sentences. msgspec is asked only for
  the words of a syntax error. Folding and dates stay in Python, and C remembers their answers:
  - a name is cut before each character that nothing composes with, and the pieces' folded forms are cached. A cache of
    whole names would miss with millions of users, and a table of single characters would miss every Hindi or Thai name;
  - an ISO time is its fraction past a cached whole second. That took such lines from 1,917 ns to 356.
  - Milliseconds still call Python for each line, and cost 632 ns.
- **The parser keeps the GIL.** It runs on the event loop, for a millisecond or two at a time. Getting the GIL back from
  an analysis thread can take five. Sorting and framing a window release it.
- **XXH3 was written out**, in 140 lines, since the Python package ships no header. [The package now provides it](native-modules.md).

## What was left was convoys

I expected the blobs to be the whole gain. With them, six nodes at 42,000 sightings a second each still used 0.40 core a
node, and the native code was 6% of that. The rest was each convoy's calls, thread wake-ups and syncs: a small cluster
started a convoy every 18 ms. These runs were on a machine with one to five times as many busy processes as cores.

| Six nodes | Sightings a core-second |
|---|---|
| Blobs | 104,600 |
| With a gap of 128 ms; ingest alone | 169,200 |
| With 250 ms, convoys sized in bytes, prefetching in the owner's set | 172,000 |
| With tables in C and fewer passes over a request; other scripts | 238,800 |

Each is one run. In the last two the relays fell 11 s behind, which makes their requests larger and flatters the figure.

`python -m benchmarks.capacity --nodes 6` then gave these, with both builds at once on a machine with three to five times
as many busy processes as cores. Each is one run, and each result matched its build's central run.

| Sightings a core-second | Release 0.1.0 | Now | Relays behind by at most, s |
|---|---|---|---|
| ASCII | 114,100 | 290,300 | 16 and 6 |
| Other scripts | 79,100 | 215,800 | 29 and 5 |

In the second row the old build fell so far behind that its result held only 98% of the messages.

A longer gap costs nothing but latency to a relay that sends on its own clock. It costs throughput to a loader that waits
for each answer. I considered three ways to tell them apart, and built only the last:

| Lengthen the gap when | Why not |
|---|---|
| The rate is high | A loader with small batches is held at the threshold |
| Requests keep coming late in a gap | Each hop's gap feeds the next one's measure, so they can inflate each other |
| Ten relays each send their own live records | Chosen. It slows only a loader that poses as that many live relays. |

## Sealing

From batches to a stored object takes 660 ns a record: 324 to sort, and 294 in zstd, which sees only distinct records.
That is 12 ms for a window of Lanternet on 400 nodes, and 0.2 s on 24. Two things gained too little to keep:

- Comparing 128-bit keys without branches, and prefetching the records: 336 to 366 ns against 318 to 365.
- zstd at level -3 saves 100 ns, and stores 38% more.

## Fuzzing

`tests/native/fuzz.py` holds the modules to the earlier Python parser, sentence for sentence, and to `set` and `sorted`.
CI runs 1,500 rounds under the address and undefined-behaviour sanitizers, and `FUZZ_ROUNDS` asks for more. The one fault
found was a signed `char`, which hid the byte order mark.

Two sentences differ from before. Nesting is refused past 1,000 levels, and not wherever Python's stack ended. An integer of
over 4,300 digits is said to have too many digits, like one of 1,025.
