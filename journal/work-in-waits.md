# From the close to Tucker3: work in the waits

## The problem

On 400 one-core machines, most of a refresh's lag lay before Tucker3. These are the steps of five steady refreshes at 0e4d2885, with own times and a result every 30 s.
The times are those of the critical path, in ms. A member on that path spent about twice as long without a core as with one.

| Round | Shape | Payloads | MB | CPU | No core | Travel |
|---|---|---|---|---|---|---|
| Renames, and the relays that were heard | 400, heads, heads, 400 | 1,100 | 25 | 53 | 39 | 80 |
| Second links | The same | 1,100 | 2 | 121 | 164 | 25 |
| Clocks and claims | The same | 1,100 | 31 | 142 | 362 | 120 |
| Index, with counting before it | 400, rows, columns and back | 27,000 | 254 | 130 | 408 | 180 |
| Screen | The same | 27,000 | 1,009 | 128 | 300 | 577 |
| Scale | The same | 27,000 | 79 | 109 | 134 | |

**We had expected the number of rounds to matter most.** But a round through the heads travels in 25 to 120 ms. What costs is the work that the slowest machine does between two of its payloads, which was 1.3 s before the index's first.
Meanwhile most seats had read their windows half a second or more before the last one, and stood idle. So we kept the rounds, and moved work into their waits.

## What each change gained

Seats of four real nodes were saved with their tables, and replayed warm: 136,000 rows in 59 tables, as many to look back at, 400 relays and five wrong clocks.
The builds ran in turn on three seats that had not been profiled, on a shared Zen 4. Each figure is the median of nine replays, in ms of CPU. All gave the same signature, coverage and groups.

| Each on top of the last | Before the first round | Before the word on clocks | As a head | Before the index | In waits |
|---|---|---|---|---|---|
| 0e4d2885 | 24, 25, 25 | 70, 86, 87 | 6 | 47, 56, 57 | 0 |
| Votes are tallied for all slots at once, and empty parts are passed over | 17, 18, 16 | 61, 59, 53 | 6 | 55, 55, 50 | 0 |
| The heads count the votes, and a seat counts and sorts while it waits for them | 14, 20, 18 | 53, 64, 57 | 12, 18, 13 | 7, 10, 7 | 31, 42, 32 |
| A seat takes most of its rows while it waits for the last reader | 18, 19, 16 | 16, 18, 15 | 15, 16, 13 | 9, 8, 7 | 94, 89, 86 |

So a seat that is no head has 41 ms between its payloads in place of 159, and 131 in all. A wait hides only as much as it lasts, so a very slow machine still shows part of the last column.

These four do not show in that replay.

| Change | Its own gain |
|---|---|
| No seat gives its word in the second round, if hundreds of walks set out in the first | A tenth of the seats had no second link to follow, read their clocks, were sent more rows and read them again. That is the second row of the first table. If hundreds of renames all have one link, it now costs a round. |
| Twenty seats gather the relays that were heard, and a note is encoded once for all its targets | Among 400 seats in one process, 8,000 parcels in place of 160,000. A head's CPU in the first round's last two hops fell from 17 to 9 ms. With the votes counted there, the last hop has 0.9 MB in place of 13. |
| A notice travels as a place among the keys that its seat sent | It takes 12 bits in place of 36. At 72 seats the screen has 161 MB in place of 181, for the same CPU. At 400, notices had been 209 MB. |
| At most 100 reducers own the scale's sums | With 16 rows of 16, that is 7,600 payloads in place of 20,000, by count. Each of the 96 merges nearly three times as much. Its effect on the lag was not measured. |

On 400 other machines, with the day's other changes but without the last two rows, the path up to the index's first payload had 200 ms of CPU and 355 without a core. It had been 427 and 908.
That is three refreshes against five, on busier hosts, and the seats had a higher priority than before, so only the CPU is a fair comparison. The largest part left is a head's own early count, which it makes before it passes the word on.

## Why it is still exact

`Team.meanwhile` runs local work when a seat first waits for another machine. Nothing that is sent may depend on whether that ran, since a cold mate does none of it.

An early count is made on a copy of the seat's state. It is used only if no row has come or gone since, no clock has changed, and the seat has no claim.
Rows bear on each other only if they have the same person and id, so they can be taken in parts. If a later part shares a key with an earlier one, all are taken again as one.

One thing did depend on the parts. A seat shared its readings if their close votes were few, and it counted those before they were joined. We found that by reading, and they are now joined first.

A seat of over 500,000 rows does nothing early. Its count takes longer than a round, so one that was made in vain would hold the team up.

## What failed, and what we did not build

**At first a seat took every row of a name without an alias early, and every seat had to take them all again.** In a netsplit, the few relays that are cut off report a message under the old name and the others under the new one.
Each seat had 30 to 60 such messages. Those that at most eight relays saw now wait as well, which leaves about 600 rows of 270,000, and no seat of sixteen met a shared key.
Where both sides of a split are large, or every message has few relays, a seat gains nothing from this and has the old path.

| Idea | Finding |
|---|---|
| No word in any round in which many walks are expected, by the share that went on in the last | On 400 machines it guessed third links where there were none, and added an empty round of about 50 ms. |
| The word on clocks rides with the index | It saves three short hops, which now hide the counting anyway. A seat cannot know that the walks are over without that round, and each wrong guess would repeat the index. |
| Each table keeps its majorities | A slow clock's copy is in another window, so most disputed messages span two tables. |
| Cells give their rooms by rank | By estimate it saves a fifth of their bytes, which is worth about what it costs to translate them at both ends. |
| The index on fewer reducers | By estimate they would lose 26 ms each on its bytes, which is what their being quicker gains. |
| Relief for the busiest reducer | With a live event on 72 seats, the busiest seat of the screen had 1.8 times the median's CPU, against 1.7 without one. Keys are spread by word, so busy rooms make no owner busy. |

## What is left

The screen is now the longest round. At 72 seats a reducer computes for 52 ms before it sends, 34 ms for its row and 46 ms as an owner, and the scale's first step takes 22 ms. No line has a tenth of that.
Its cells are 800 MB at 400 seats, at 20 bits a key. They depend on the index's totals, so none can be made in an earlier wait.
