# Parsing and files

## One line at a time

This is the first parser, which is now the tests' reference. [Records as blobs](blobs.md) has the one in use.

Every sighting is parsed, a million a second network-wide, and one bad line must not fail its neighbours. msgspec decodes
each line into a typed struct, which also enforces the lengths. Reasons are worked out only after a failure.

Microseconds a line, the median of five runs in turn, on a busy machine. At a quiet moment the first row was 1.1.

| Input | Cost |
|---|---|
| Seconds and string ids | 2.3 |
| Milliseconds | 2.9 |
| Integer ids | 3.2 |
| ISO 8601 | 6.2 |
| Decoding alone, line by line | 0.8 |
| Decoding alone, with `decode_lines` | 0.6 |

`decode_lines` would save a tenth, but it takes two records on one line and one record over two lines, so line numbers
would be wrong without any error. I left it.

## One instant, one float

Copies merge by equal bytes, so every form of a time must give the same float. Rounding all times to microseconds would
do it, but would change the times that senders gave, and could move the last instant of a period into the next. Seconds
are therefore kept as they are, and the other forms are rewritten as decimal seconds and rounded once.

## CSV

- **A stray quote** makes a CSV reader swallow the following rows into one cell. The reader keeps a row's lines, and on
  an error rejects the first and reads the others again. Rows like `a","b` would make that quadratic, so re-reading has
  a budget, past which the file is refused.
- **Dates** are tried in every known order, and taken only if all readings agree. Guessing the order from other rows
  would need two passes, which a pipe does not allow.
- **A mistake:** the first reader cut blocks at line feeds only. A file with only carriage returns was one over-long
  line, so past the first megabyte its rows could be dropped without a report. Small samples did not show it.

24,808 randomly damaged files raised nothing but `BadFile`, under a 2 GiB cap, and none took over 14 ms. A gzip file that
unpacks to one line of 3.4 GB was read in 77 MB. A rejected line costs about 3 us and 100 bytes.

## Pooling for the central run

Relay files repeat each message many times, so making a table of each chunk would make its keywords once a copy. Workers
instead deal records into one file a lane; a second pass drops copies and makes each lane's table. The range is then known
without reading the input twice.

Tables come back as mapped files, not through pipes. An audit of 45 million messages must leave most of a 32 GB machine to
the detector, and mapped pages can be dropped. With 11.25 million messages of ten words in 100 lanes, on four busy cores,
reading took 15 s and left 0.08 GB of private memory beside 2.7 GB mapped. Counting took 11 s, peaked at 3.4 GB and
kept 1.7 GB. In proportion, 45 million would peak at 13 GB and keep 6.8 GB; I did not run that size.
