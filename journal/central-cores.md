# A central run on every core

`analyze --central` and `verify` read on many cores and then analysed on one. `verify` of 45 million messages took 330 s and
17 GB, and 5,000,000 users did not fit in 32 GiB, so the largest clusters' results could not be checked.

## Options

| Option | Outcome |
|---|---|
| Threads inside each step of a single seat | Not built. Every step of the detector would need a second, parallel form. |
| A thread for each seat | Not built. Names, aliases and candidates are handled in Python, under one lock. |
| A process for each seat, with Tucker3 on the pooled rows | Kept. The detector changed by one condition. |

The price is some independence: `verify` now uses the same sums as the cluster, though on another split of the users. It
still makes no summary, and places each record by its name and not by the lane that it was saved in. On one core it is a
single seat as before, and the tests hold several seats to that.

Seats pass payloads as files, and poll for them. A pipe would need a thread to keep a sender from blocking, and would keep
each payload in memory until it was read.

## Memory

Megabytes of one seat's own memory at its peak, with 5.7 million messages, sampled every 20 ms. Mapped files are left out.

| Change | Peak | Where |
|---|---|---|
| Columns in mapped files, saved records compressed on disk (5cd9be4) | 2,311 | The screen |
| Rows beyond the caps written last, so that the detector's table is a view | 1,528 | The screen's phrases |
| Narrower places in the screen, and pairs judged a block at a time | 1,306 | Scaling and the screen |
| Also mapping every array over 2 MB afresh, so that none lingers in the heap | 1,239 | Not kept: a sixth more CPU |

I had expected the mapped table to stay on disk. A few loud senders made the detector copy all the other rows back.

## A hang

Python 3.11's process pool starts to watch a new process only at its next event. When the newest seat was killed, the others
waited for it for ever, in half of six tries. One empty job after the seats' own is that event.

## Time

`python -m benchmarks.central`, on a machine with about three busy threads a core, so CPU time says more than the clock.

| | 31b22f7 | On every core |
|---|---|---|
| `analyze --central`, 3.1 million messages, 4 cores, in turn: s | 22.6, 20.9, 28.5 | 13.2, 14.6, 24.8 |
| The same, core-s | 40, 40, 43 | 29, 26, 28 |
| `verify`, 45 million messages, 8 cores | 330 s and 17 GB, against a real cluster | 64 s, 321 core-s, 9.8 GB (16.6 with mapped files) |
| `verify`, 113 million messages, 1,000 lanes, 8 cores, at 8099461 | Did not fit in 32 GiB | 292 s, 1,292 core-s, 22.9 GB (38.5 with mapped files), and 21.8 GB of files |

The kernel took 31% of `analyze`, much of it to zero fresh pages. Keeping freed memory, as a node does, took one run from
26.5 to 21.6 core-s. `verify` does without, since memory is its limit.

At first any input over 24 MB got every core. `verify` of 240,000 messages then took 22 core-s, nearly all for imports,
where one process takes 3.5. There is now a process for each 24 MB.

Both `verify` runs were of a first period, with nothing to look back at, and under no limit on memory. The larger one's
files were on a RAM disk.
