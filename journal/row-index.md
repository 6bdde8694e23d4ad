# Reads whose work follows their answer

On 400 machines, one search or account took 11 to 35 s. On one machine, 0.6.0 refused 24 of 27 searches from 25 analysts. There were three causes.

- One slow relay clock made every search pull each lane's whole open window, and then run a query on every node to measure clocks. That was 2.5 s of a mean 3.8 s.
- [A segment](segments.md) names only objects, so [a search](search.md) scanned and counted every window that had a match.
- Every read waited for its slowest node, and a query of one room took a seat on all of them.

## Clocks belong to a snapshot

| Option | Verdict |
|---|---|
| Go by the last refresh's findings alone | Not enough. A watch's alert, and a search before the next refresh, would still show a wrong clock's time. |
| Cache the query that measures | Not built. It still takes a seat on every node for each slot. |
| **One node adds to the stored findings once for each slot, from a sample that each lane measures alone** | Chosen. A message's copies are nearly always in one lane, so no records move. |

Searches, accounts, queries of rooms and watches all go by those findings. What a lane cannot see alone waits for the refresh: an error that shows only in copies under two names, in open windows, or in too few messages.

Open windows are still read, since a late record must be found at once. A crew now sends only what was added since the asker's bookmark, and of the live slot only its edge.

## What a row stands for

| Option | Verdict |
|---|---|
| A row for each saved record | Not built. Every search would count copies again, which was most of its time. |
| A row for each message, taken back when a later record changes it | Not built. Late copies, clocks and erasure would each need a rule of their own. |
| Only sums for each term | Not built. They cannot give a page, or two words together. |
| **Blocks that are counted as a range is, and made again when anything that they went by changes** | Chosen. A block names its windows, rules and erasure step. Without a fitting one, the windows are scanned. |

So the index can only make a search quicker, and a node without it gives the same answer. A term with many rows also has ready sums, which is why the commonest word costs little more than a rare one.

## Measurements

These are from `python -m benchmarks.row_index --fts5 3`, on one core of a busy machine, in one run. The lane has 437,367 messages an hour. A month is that hour's block 720 times, read from one cached file, so **no disk is timed**.

| For each message | Bytes | Time to make |
|---|---|---|
| The sealed objects | 30.8 | |
| The row index, in a window's block | 49.3 | 15 µs |
| The row index, in an hour's block | 52.2 | 18 µs |
| FTS5, with indexes of names and rooms | 69.6, beside 84 of rows | 7 µs |

The index is on two nodes of three, so it about doubles a cluster's disk for messages. That is its main cost. Its time includes counting the copies, whereas FTS5 was handed counted messages.

| Seconds, up to the page's keys | Matches in 3 hours | Shoal, 3 hours | FTS5, 3 hours | Shoal, a day | Shoal, 30 days |
|---|---|---|---|---|---|
| An absent word | 0 | 0.001 | 0.000 | 0.002 | 0.03 |
| A word said once an hour | 3 | 0.002 | 0.000 | 0.007 | 0.18 |
| A word said 30 times an hour | 90 | 0.002 | 0.001 | 0.012 | 0.34 |
| A usual person | 135 | 0.002 | 0.001 | 0.009 | 0.13 |
| The busiest person | 10,761 | 0.038 | 0.023 | 0.040 | 0.26 |
| A common word | 12,318 | 0.044 | 0.049 | 0.035 | 0.32 |
| The busiest room | 26,421 | 0.042 | 0.072 | 0.051 | 0.33 |
| The commonest word | 465,942 | 0.154 | 0.770 | 0.184 | 0.59 |

A second run, on a quiet machine, took 0.05 to 0.47 s for the 30 days. Both engines found the same totals. FTS5 is quicker for small answers, and grows with the matches. It also needs the texts in a second store, which erasure would have to reach.
A day's commonest word took 14 to 17 s before, though that was a whole search over HTTP.

### Twenty-five analysts

Six nodes and their feed shared eight cores, with 30,000 users, 20 sightings a message and one slow clock. For two minutes, 25 analysts each made a call every five seconds or so.
There were two runs. None of their 1,110 calls was refused.

| Seconds | Median | 95th percentile |
|---|---|---|
| A search for a word | 0.19, 0.24 | 0.38, 0.65 |
| A search of a room | 0.28, 0.28 | 0.63, 1.07 |
| An account | 0.12, 0.17 | 0.35, 0.82 |
| Evidence | 0.13, 0.14 | 0.26, 0.45 |
| A query of a room | 0.79, 0.64 | 3.65, 3.00 |

The aim was a 95th percentile of 1 s, or 3 s for a query. **Each run missed it in one kind of call.** We have not profiled the slowest calls.

## Searches beside a late refresh

On 400 machines with a result every 30 s, the median search took 50 s and nearly half failed. We timed each stage of a search in `python -m benchmarks.trial rehearse T --nodes 4 --every 30 --script steady,analysts:3 --settle 90`, on four cores that other work shared.
With 20,000 users and 300 s of backlog, 95 of 102 searches were refused, and the rest took about 45 s. There were four causes, and reading the code gave a fifth.

| Cause | How we knew | Change |
|---|---|---|
| A node that shed work refused searches as it does queries. | Those were the 95 refusals. | It answers searches, accounts and conversations. |
| Each search waited for the passes that find twins and clocks in the newest windows. They are never paused, but need every lane, and run at a low priority. | The median waits were 13.6 and 5.7 s. | Beside a refresh it waits half a second, and then goes by the stored findings and says `clocks_capped`. A node that sheds work starts no pass for it. |
| The row index was made only between refreshes, and never while the node shed work. | No block was made in that run, and six in the next. | It gives way for 30 s in each pass. A node that sheds work makes it if it is being searched. Runs then made 169 to 188 blocks. |
| Reads of one open window took turns, and each asked the crew again. | Reading the open windows took a median 8.8 s, with the backlog in them. | Those who wait for one round share the next. |
| A long search kept the node's place for large steps while it stood still. | A scripted test showed it. No search in these runs was so long. | It stands still before it takes the place. |

| Option | Verdict |
|---|---|
| End the default range at the newest result while a refresh runs | Not built here. A message that was just sealed would be missing, and programs expect it. |
| Never wait, and always go by the stored findings | Not built. A quiet cluster's searches would lose a new clock's error for nothing. |
| Give the passes the refresh's priority | Not built. They would still wait for the slowest of 400 lanes, at the refresh's cost. |
| **Wait briefly, and only while a refresh runs or the node sheds work** | Chosen. Reads for made groups, verdicts and queries still wait, and so does a replay. |

These five runs had 16,000 users and 120 s of backlog, and are in the order in which they ran. The other work on the cores varied greatly, so the steady lag and the evidence show how slow each run's machine was.

| Build | Searches and accounts that failed | Median account, word and room, s | Evidence, s | Steady lag, s | Lags beside 25 analysts, s |
|---|---|---|---|---|---|
| Before | 38 of 100 | 16.5, 13.2, 14.6 | 5.5 | 15.0 | 26.1, 15.7, 27.4 |
| After, without shared rounds | 1 of 109 | 8.3, 6.8, 6.1 | 5.2 | 11.2 | 27.3, 18.6, 22.6 |
| After | 3 of 88 | 10.1, 8.9, 7.2 | 8.8 | 13.4 | 32.1, 15.5, 19.1 |
| Before | 13 of 114 | 6.5, 6.1, 7.1 | 3.2 | 7.9 | 16.2, 13.3, 14.3 |
| After | 5 of 92 | 10.0, 8.6, 8.7 | 13.3 | 13.6 | 32.9, 22.9, 23.3 |

The medians are of the calls that were answered. A search had taken two to three times as long as evidence, and now takes about as long. Its remaining failures were those of a starved node, which did not answer or could not write the audit log.

**The refresh pays for the searches that were refused before.** Beside the analysts, its mean lag was 1.5 and 1.8 times the steady one before, and 1.7 to 2.0 times afterwards. That difference is within these runs' noise.
The last run was the only one of the new build in which we counted `clocks_capped`, and all 87 answers had it. One of its first versions had 99.83% of its messages, which the trial calls wrong. Acknowledgements took up to 14 s there, and the run ended before any reissue.

We did not time each change by itself. Shared rounds showed no gain in these runs. In the simulator, with 0.9 s for each round, eight searches that come together all end within 3 s, which they did not before.

A search can still wait for a refresh if it has scanned two million records of one lane, or if its range has twins that take turns and no version has counted them yet.

## The rest

- **Slow nodes.** Each fan-out asks a mate once half of the nodes have answered and the rest have had as long again.
- **Queries of rooms** run on the asked node, from those rooms' records. A hot room's product of words by words is now made in strips, so its memory grows only with the words.
- **Commands** import no numpy or scipy unless they analyse. `shoal search` went from 1,234 modules to about 440.

## What went wrong

- Ready sums at first included messages whose copies have two names, which the asking node then counted again. The seeded test against a plain scan found 1,343 for 1,338.
- With the index, resolving names was the largest part of a search, at about 30 ms. Resolved names are now kept for each snapshot.
- We first had every lane look up every lane's keys, for any search. A room's or a person's keys are now gathered in one place.

## What is left

- Where people have aliases, the lanes still compare every match's key, so a whole search is not flat in its matches as a lane's part is. The refresh already finds the keys that two names share, and could store them.
- Evidence, look-ups, listings and the matching of watches still have readers of their own.
- An account asks every lane for aliases and coverage, though it reads messages only in its own.
