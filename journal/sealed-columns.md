# Sealed windows as columns

Release 0.4.0 sealed a message in 53 bytes, with no index. Level 5 [saves every sighting](saved-sightings.md), which took that to 67, or 106 when each
relay gives its own time. We wanted 53 again, with [an index](segments.md). A reader of one room or person also had to unpack and scan every message.

The figures are for one of Lanternet's 400 lanes, with about 18,000 messages in a window and 20 sightings of each. Earlier benchmarks used a whole
network of 5,000 users for that. It has a twentieth of a real lane's rooms, and mentions only its own users. The real chat is 19,000 lines of freeCodeCamp's public Gitter
rooms, with one sighting each. The machine was shared, and times moved by up to a half between runs, so compare them only within a table.

## The format

| Bytes for a record | Equal times | Own times | Real chat |
|---|---|---|---|
| Rows, with zstd 1 | 66.6 | 101.4 | 46.2 |
| Parquet, with zstd 1 and an encoding chosen for each column | 47.1 | 73.2 | |
| **Our columns** | 30.7 | 51.9 | 27.1 |

Parquet also took 840 ns or more to write a record that was already in Arrow's arrays, and pyarrow is 190 MB. So the columns are our own, and zstd does their entropy coding.

**Texts** are the largest column, at 50 bytes before compression.

| Texts as | Bytes | ns to compress |
|---|---|---|
| One block, with zstd 1 | 23.9 | 160 |
| Blocks of 64 KiB, which a reader could skip | 23.7 | |
| One block, with zstd 3 | 22.3 | 400 |
| One block, with zstd 9 | 21.0 | 1,750 |
| **A dictionary of the pieces between spaces** | 17.3 | Under 300, with all the other columns |

We expected to need the dictionary in order of frequency. That saved only 0.2 bytes over the order of first use, since common words come early anyway, and it
needs a second pass. A sorted dictionary is 1.9 bytes smaller, but its codes take at least 0.5 more, and only with a model for each word. We built neither.
A script without spaces makes each text one piece, which is then simply compressed with zstd.

**Relays.** A user's messages mostly have the same relays, so the sets go in a dictionary too. Each is a list of steps through the window's sorted marks. All
20 marks then cost 1.6 bytes a message, where they cost 13.

**Times.** One wrong clock that is early adds its error to all 19 other offsets. So each relay's mean lead is taken off first. The offsets then take 20.9 bytes. The
generator draws 19 delays evenly from 400 ms, which is 20.5 bytes of pure noise. Real delays probably depend on the path, and a user's previous message would then predict them. We had no
such data, and left that out. Times in whole seconds are counted in seconds, or their low bits would cost more than rows did.

**The goal is missed with own times.** A message whose sightings straddle a slot's end is two records, and 3.7% do. With its index, a message takes 31.8 bytes with equal times, and 55.1 with own times.
Random ids, times and delays are 31 of those.

An object with under 16 KiB of records stays as rows, since columns cost about 0.3 ms an object. One with no sightings stays as rows too, so nothing needs to ask the format level.

## Sealing and the last window's table

Both are on the refresh's critical path. A table now scans each distinct piece for keywords once, and adds up a text from its pieces. Only tags, spaced-out letters and art reach over a
space, and a text that may have one is scanned whole. `tests/native` compares the two ways on random texts.

| ns a message | Sealing as rows | As columns | Table from rows | From columns |
|---|---|---|---|---|
| 18,000 messages, equal times | 636 | 635 | 635 | 424 |
| The same, own times | 872 | 871 | 657 | 509 |
| 315,000 messages, equal times | 957 | 828 | 1,181 | 595 |
| The same, own times | 1,169 | 850 | 951 | 652 |
| Real chat | 550 | 527 | 746 | 552 |

By themselves, columns gain no time in a small window: splitting costs what zstd did, and so does joining. Scanning by pieces takes keywords from about 400 ns to 200. After that table was measured,
fetching a text's dictionary slots from memory together took a fifth off splitting and scanning in the large window, and next to nothing in the small one.

The two steps are still two to three times their roofline of 455 ns. What is left is this:

- Splitting takes 230 to 320 ns, most of it in one probe for each piece. The dictionary's order follows the sorted records, so it cannot be finished before the close. Its probes could be made ahead.
- Uniting, sorting and counting the records take about 200 ns, in several passes.
- A table still joins the records, in 90 to 250 ns, and parses them again, in 60. Counting reads raw records, so they cannot yet be left out.
