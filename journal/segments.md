# Segments: which windows have a name or a word

A node kept the hashes of its windows' nicks in 64 MiB of memory, and read every other window again for each look-up. With 20 million nicks, no look-up
ever ended. Erasure and evidence read every window of a lane, and a search for words would have had to as well.

A segment is a derived file that says which of up to 64 objects have each name, nick, room, word and host. It has no columns of its own,
because [the sealed object has them](sealed-columns.md). A second copy would have doubled the disk.

## The kind of index

This is an hour of one of Lanternet's lanes: 24 windows, with 437,000 messages. For each message, a window has 1.26 distinct terms, and the hour has 0.32.
The machine was shared, so the times are rough. FTS5 and Tantivy used their own tokenisers, and stored no positions or texts.

| Index | Points at | Bytes a message | ns a message to make |
|---|---|---|---|
| Tantivy | Messages | 24.3 | 3,800 |
| SQLite's FTS5 | Messages | 19.0 | 5,200 |
| Our postings, of words only | Messages | 12.3 | 1,100 |
| A Roaring bitmap of fingerprints for each window | Windows | 4.3 | |
| FTS5 | Windows | 3.6 | 1,900 |
| Tantivy | Windows | 3.5 | 1,700 |
| A Bloom filter for each window, wrong once in 10,000 | Windows | 3.0 | |
| The same, wrong once in 100 | Windows | 1.5 | |
| Our postings, for each window | Windows | 2.4 | 380 |
| Merged by quarter hour | Windows | 1.3 | |
| **Merged by hour** | Windows | 1.0 | 420 |
| Merged by day, on a whole day's chat | Windows | 0.7 | |

Pointing at messages costs twelve times the disk, and a window's columns are scanned for a word in 5 ms anyway. The small Bloom filter would have a month's
search read 173 windows in vain, and either filter needs 17,280 probes where hours need 720.

A day's segment would save 0.3 bytes. But it has 13 million postings to sort, and would be written again whenever a window of it expired. An hour's
is merged or thinned in 20 ms. Hours are aligned as manifests are, so none straddles two.

A rare term may be in one window, but a regular's nick is in thousands, and reading them all would take seconds. So a nick is indexed once for each name that showed it,
and a look-up reads one object for each of those.

## No record of what exists

Which segments a lane should have follows from its seals and the floor. A file's name has a hash of its objects' digests, so a stale one is never asked for. One rule
does the merging, and the thinning after expiry: an object's terms are taken from any segment that has them, and only otherwise from the object.

A reader never makes a segment. Without one, it reads the objects, which for a name costs a tenth of indexing them. All three of a crew index a lane, so
that a look-up is as quick with a node down. That is 1.3 us for each message, beside 90 to take it in.

An erasure changes its windows' digests, so their hours are indexed again from the objects. For somebody who spoke in every hour of a full lane's month, that is about 140 s of one core,
by extrapolation. A look-up by nick may get 503 for the first half of that, since it has 5 s to read what is not indexed. The same holds after `derived/` is lost.

## What it answers

These are from `benchmarks.segments --duckdb`, on one core with cached files. They are exact counts of saved records, with no ledger or network, and no merging of copies or names.
A day has 10.5 million messages. DuckDB reads one Parquet file, matches plain substrings, and checks no digest.

| Seconds | Equal times | Own times | DuckDB |
|---|---|---|---|
| A word or link in 9 windows, over a day | 0.07 | 0.06 | 1.4 |
| The same over 30 days | 0.19 | 0.13 | |
| A person in 9 windows, over a day | 0.012 | 0.013 | 0.009 |
| The same over 30 days | 0.07 | 0.07 | |
| The busiest person, over a day | 0.34 | 0.44 | 0.07 |
| A common word, over a day | 3.9 | 3.3 | 1.9 |
| The tables of the busiest room's day | 2.1 | 3.6 | |
| The tables of all rooms' day | 6.3 | 8.9 | |

A word costs 5 ms for each window that has it, so it takes over half a second once it is in 100 windows. For people, DuckDB is as fast or faster: it reads one column, where we read
and hash each whole object. Counts in the postings would mend both, for totals and timelines.

Three real nodes with three lanes then replayed a month, with ten messages in each slot. The nick that was looked up is in every window of its lane.

| Days kept | 1 | 10 | 20 | 30 |
|---|---|---|---|---|
| Look-up by nick, s | 0.03 | 0.08 | 0.10 | 0.16 |
| A node's own process, MiB, from all causes | 126 | 137 | 144 | 149 |

So a look-up still grows with the hours kept, and so does the list of files in memory, which has 2,160 names. With every `derived` folder deleted, it took 3.4 s, and all
segments were back within 20 s.
