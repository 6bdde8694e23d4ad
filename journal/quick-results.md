# Quick results: tiles, and the versions between them

## The problem

By default a raid's webhook came up to a quarter hour after it began. `--window 30 --every 30` mends that, but then 30 ranges hold each message and 30 more look
back at it. At full load every window has late records, so each refresh queued up to 60 reissues. The results would also be 30 times as many, for seven retentions.

## Which ranges are reissued

The tiles are, and a tile is a function of the settings alone (`Settings.tile_end`). The one rule is in `Ranges.reissue`, which passes over any other range. The filters in the
review only save the writes that passing them over would take. I tried no other rule, but two details were not obvious.

- The last range before a change of settings must be a tile. Otherwise a shorter new horizon leaves the time since the last tile in no lasting version.
- A cluster that had fallen behind skipped a whole horizon at a time, from wherever it had stopped. It now skips to the next tile.

## How an interim version goes

Until now versions expired only from the oldest end, so "retained" was a run of numbers. These options were weighed, and only the last was built.

| Option | What it costs with 30 days of retention, which keeps results for 210 |
|---|---|
| List the dropped runs in the head, as a restore does | 20,000 runs, or about 300 kB, which every node would receive three times in each period |
| Keep each pointer as a tombstone | 600,000 entries in the ledger |
| Give interim versions numbers of their own | Nothing, but a client that polls for the next number would miss them, and they are the point |
| Delete the pointer | Readers must expect a number with no pointer. |

Most readers already did, since a version can expire while it is read. Three did not: repair kept an object that had no entry, the filing took such a version for unreadable, and a page
of versions came out short.

A group's last range is nearly always an interim one, since the group slides out of the horizon. So its record must fall back on a tile. The record's own 32 appearances need not reach
back that far, so the newest remaining version is looked up through the index. Keeping each group's last version instead would have kept most of them, since some group ends in nearly every period.
A group that would be left with no version at all now [keeps one](live-event.md#a-group-that-only-interim-versions-have).

A verdict can race with the dropping, just as it can with ordinary expiry. It then still has its member list and its case, which are made from the result in memory. So there is no lock.
