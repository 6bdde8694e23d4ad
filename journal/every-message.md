# Getting every acknowledged message into a result

Saving held under every fault, and the layer above lost messages all the same. The quick start left 6,288 of 8,384 in no
result, since only published ranges were reissued and an empty period is not published. The simulator passed because it
checked each published range, and never asked which messages were in none.

## Backlogs

| Option | Outcome |
|---|---|
| Publish every empty period | A day's outage puts 96 jobs before the current result, and periods older than the cluster still have none. |
| **The review gives a range to each late slot that has none** | No cost without a backlog. Chosen. |

That alone still loses the oldest records, because the floor rose at each refresh, before the review. It now follows
the review and the queue. A margin on the floor would only have moved the race. What makes it exact is one rule at intake:
a window takes nothing older than `--retain` before its period's start. With the defaults, text stays no longer than it did.

The queue was newest first, so a trickle could starve an old range, and would now hold the floor for ever. It is first
come, first served. A missing window may be gone for good, so it holds the floor for an hour only. Without that hour,
the first nodes back from a long outage would expire what the others still held.

With a day of lateness allowed, a reissue would list 576 slots of 1,000 lanes. An index of late records in the ledger
would be one more write for each seal. It is not needed: each node has its own lanes' seals in memory, and a seal names
the slots of its late records.

For a day-old range with one late window, in five runs on a busy machine:

| A reissue lists | Windows a lane | CPU a lane, ms | Coverage at 1,000 lanes, MB |
|---|---|---|---|
| Every window since | 576 | 13 to 14 | 82 |
| **The first hour's, as before, then only those it needs** | 34 | 4 to 5 | 4.9 |

## Queries

Late records wait in an open window for up to 150 s, and on a real network there are always some.

| Option | Outcome |
|---|---|
| Refuse while there are any | A trickle starves the query, since each retry is a new one. |
| Wait for the window to seal | 75 s on average, and for ever on a replay clock that nobody moves. |
| **Read them from the crew, by the sealer's quorum** | One round trip in the crew. Chosen. |

The trap is a window that seals during the read: a member drops its batches, and would vouch for nothing. So it checks
after reading, and the reader then takes the sealed object.

## Ranges that cannot be analysed

An exception is easy. A death is not, since a node that a range kills looks like one that was switched off. Running
retries in a child process would tell them apart, but needs every payload piped through. Counting deaths is cheap, and
a wrong guess costs only time, because a failed range is tried again.

The first rule gave 12 needless failures in 260 seeds. Some were chains: a range that overlaps a deadly one fails at its
first death, and became deadly itself. Others blamed the lead for a power cut that took every node. A stand-in now counts
only a lead that it saw begin. That left 54 in 1,000 seeds, and the runs on real processes showed why: in a rolling
restart on a busy machine, two neighbours die during one slow query. So the two must also be down together, which is
outside the promise of one failure anyway. That gives 19 in 2,000 seeds, each made again later.
Nodes that are restarted at once are given four deaths.

A failed first version lists every window as missing, so that an older client cannot take it for a quiet period. A failed
reissue repeats the last version, since a version must keep every window that the last one had.
