# A month of use

## The problem

No run had lasted until results expired while nodes failed and analysts worked. `benchmarks.month` keeps 30 days of windows, but nothing happens to them on the way.

## How to fit a month into an hour

`benchmarks.weeks` replays thin chat through four nodes on etcd, and keeps its own list of every message as the truth. Crews return for five days, slow campaigns last two, people are renamed, and
some records come late. Every six hours it reads the long result, searches and gives a verdict. Each day has one erasure and one fault. The first node is never restarted, so that a leak would show in it.

| Choice | Why |
|---|---|
| Retention of three days | Results last seven retentions, so everything is expiring from day 21. With 30 days, no result would expire. |
| Windows of 450 s, sent six hours at a time | With the usual 150 s and four hours, a day took 100 to 130 s on three cores. This takes 80 to 130 s, which is less of a gain than I expected. |
| A long result every six hours | Each is awaited for about 4 s, so hourly ones would add 40 minutes. |

## What it showed

This is one run of `python -m benchmarks.weeks FOLDER --seed 812`, which took 54 minutes on three cores of a busy machine. Five nodes were killed, eight paused and eight emptied, and nine etcd members were killed.
All 3,005 versions and 120 long results had exactly the true counts, with no member missed and none false. All 240 searches had the true total. Every crew kept its id, every verdict stayed, and no log had a traceback.

| Day | 4 | 10 | 16 | 22 | 26 | 30 |
|---|---|---|---|---|---|---|
| Median seconds from the close to the result | 0.71 | 0.63 | 0.52 | 0.45 | 0.60 | 0.96 |
| The first node's own memory, MiB | 151 | 168 | 177 | 186 | 191 | 192 |
| Its open files, with its children's | 67 | 77 | 77 | 70 | 62 | 71 |
| Its disk, MiB | 11.5 | 13.4 | 15.2 | 17.1 | 15.4 | 17.1 |
| Entries in the ledger | 1,716 | 3,085 | 3,769 | 5,033 | 4,924 | 5,684 |

The worst of the 120 timed closes took 4.3 s, on a day with a paused node. The ledger rises and falls by about 1,000 entries, as loose audit events are packed. Verdicts and their cases stay, as they should.

**Memory was not flat.** It still rose by 0.75 MiB a day after day 22. In a separate run with two hours of retention, we counted every container in a node's heap twice a day for three days.
The three that grew most all have caps: the relays heard in each window, the opened manifests, and the look-up indexes of versions, which outlive their versions.
We did not show that they account for the whole rise.

## Two false alarms

- Successive campaigns first linked to `slow0.example` and `slow1.example`, and the long result made them one group. It is meant to, since it compares domains without their digits.
- With two hours of retention, searches showed people under their guest names. Their aliases had expired, as documented. So the benchmark retains at least a day.

## Repair of many small results

An emptied node with 5,760 versions and hardly any messages was healthy after 15 and 17 s, with all three nodes on one core. A plain copy took 1.0 and 1.8 s. Starting the node alone takes 2.6 s, and writing and syncing
each file takes 0.6 to 1.0 ms. So fetching in batches could not reach half a copy's speed, and we did not build it. Packing results might, apart from the start, but needs a new stored form.
