# From a period's end to a readable result, on one site and across regions

## The problem

On 100 machines a refresh took 10 to 12 s on one site, and 40 to 49 s across three regions with round trips of 80, 120
and 180 ms. Two things grew: every hop of the analysis waited for the farthest region, and the time outside the analysis
went from 2.4 s to about 7. A killed or paused node added its own 2 to 5 s, because it was found only after the close.

## The roofline

Nothing can be counted before the grace ends, at 2 s. After that, the promises need these steps, in order:

| Step | Least cost | Across the regions, s |
|---|---|---|
| Close the slot, and tell every node | One ledger write | 0.1 to 0.3 |
| Fence: hear from a second member | One round trip to the nearest mate | 0.1 |
| Analyse | CPU, and 62 hops | 0, if no hop leaves a region |
| Store the result twice, then move the head | One round trip, one ledger write | 0.2 to 0.3 |
| Read it, linearizably | One ledger read, one fetch | 0.2 to 0.4 |

That is 2.6 to 3.1 s and the analysis. The path had ten ledger calls: the close (read, write), the claim
(read, write), the seal (a read to find a live member, write), publishing (the same two), and reading (two). There was one
more for any node whose watch was 50 ms late. Every node made its calls at the same moment.

## Outside the analysis

| Change | What it takes off the path |
|---|---|
| Lead-in: claim and send the plan in the grace | Two ledger calls, two hops, opening links, and finding a dead node |
| Drafts: analyse while the seal is written, and confirm before publishing | Two ledger calls by every node at once |
| The closer writes the page that it has; the closer and the lead wake etcd just before they write | Two reads |
| A node waits 0.3 s for its watch before it reads the calendar | A read by most nodes at each close |
| A node whose etcd member is over 20 ms away moves to a near one | A round trip in every call, for two nodes in three |
| Earlier windows are read in the grace | A stand-in's fetching and dealing |
| Repair leaves up to 6 s more after a period's end | Scrubbing, deletions and scans in mid-analysis |

The first two were switched on in turn, period by period, in one cluster of 9 nodes and three etcd members behind the
proxy of `benchmarks.refresh --etcd --regions`. The machine was heavily shared. These are the seconds of lag outside the
analysis, with grace, sealing and reading:

| | Runs |
|---|---|
| Neither | 3.21, 3.46, 3.82 |
| Lead-in | 3.28, 3.28, 3.53, 3.76 |
| Lead-in and drafts | 3.01, 3.02, 3.06, 3.17 |

So drafts gain about 0.4 s. **The lead-in gained nothing that I could measure without a fault**, though I had expected 0.5 s.
Owners seal at the close whether or not a plan has come, so the claim had been running beside the seal all along. The
lead-in is what lets drafts gain anything, and it hides faults. On 6 nodes of one site, with the fault at the period's end:

| No fault | An owner killed | The lead killed | A node paused | The lead paused |
|---|---|---|---|---|
| 2.66 s | 2.84 | 2.67 | 2.69 | 2.66 |

Those are single runs with 14,000 messages. A node that fails after the close still costs its 2 s of silence, and a restart.
The other changes in the first table were not timed alone. The queue at etcd on 1,000 machines was not measured.

## Where the seats are

| Option | Hops that leave a region | Work for a seat |
|---|---|---|
| The ring's order, on a square grid | Nearly all | One lane |
| Each row in one zone (c17ea56, removed in 86b5593) | Half | One lane; new links, and spare seats |
| **Each column in one zone** | Half | One lane |
| **Only the lead's region**, for light jobs | None | Three lanes |

The first choice was one region for nearly everything. It was made on the modelled clocks of `benchmarks/seats.py`, where
81 nodes took 6.6 s mixed, 4.3 s by zone and 2.4 s in one region. Real one-core machines were three times slower than
that model. On 100 of them, one region gave lags of 13.0, 16.8 and 13.5 s, with 9 to 12 s of CPU in the analysis.

Columns are better than rows because zones take turns in the ring. With three equal zones, any width that is a multiple
of three puts each column in one zone, and no node moves. Ingest uses the same grid, so the refresh finds its links open.
Unequal zones get columns in proportion, filled up with spare seats that have no lanes. Seats sound their links when
the plan comes, in the grace. A vacant seat is filled from its own zone, since one stranger in a column would make every
hop a long one. An absent node's lane is read by the mate in the less loaded column, and shared within that column.
A region that is cut off loses its columns, and the rest keep their neighbours.

These are from one cluster of 48 one-core machines with 240,000 users, 60 s windows and 5.4M messages a result.
The plan was switched while it ran, so the runs are in blocks and not alternate. Each found 36 groups.

| | Lag, s | Of that, outside the analysis and the seal | Hops | A node's CPU, cores | Its peak memory, GiB |
|---|---|---|---|---|---|
| Columns by zone | 9.1, 10.3, 8.6 | 2.7 | 56 | 0.098 | 0.46 |
| One region | 8.5, 8.5, 8.7 | 2.8 to 3.4 | 30 | 0.107 | 0.71 |
| Columns by zone, a region cut off | 8.8, 8.1 | 2.8 to 3.2 | 57 | | |
| The delays taken away | 6.9, 6.4, 6.1 | 2.1 | 56 | 0.098 | |

Two more runs by zone took 13.5 and 12.8 s: one while the relays were still sending their past, and one 15 s after every
node had been restarted. The region that was cut off was the farthest, and 260 to 270 MB were handed over.

**I expected one region to lose here, and it tied or was slightly ahead.** Its 16 seats are a single row, with half the
hops and no merging at corners. So both stay. Distance costs the grid by zone about 3 s at any load, and one region's cost
grows with the records. A lead picks its region only if a mate in another zone is at least 10 ms away, and the added work
is less than 15 round trips. A record is priced at 13 us in a single row, which puts the tie where it was measured, and
otherwise at 30 us, from the 100 machines. Nodes keep three lanes' tables ready only while that rule picks the region.
On 9 lightly loaded nodes, one region took the lag from 6.3 to 7.0 s down to 3.8 to 4.6 s.

The grid by zone has not been run on 100 machines, nor with unequal regions. These machines used BBR and 60,000-byte
packets, which hide slow start. With small packets and CUBIC, an idle link may need a few round trips for a large payload.

## Acknowledgements

A record crosses regions up to three times: to its hub, its owner and a mate. Hubs share a column, and so a region.
These waits went:

- A convoy sent late in a hub's turn arrived after it, and waited half a second for the next. It now goes to the hub whose
  turn it will be on arrival.
- At each slot's start every node asked the ledger to open it, while its senders waited. It is now opened ahead. Not timed.

| 100 simulated nodes, no CPU cost; s | Half | 99% | 99.9% |
|---|---|---|---|
| One site | 0.56 | 0.91 | 0.99 |
| Three regions | 1.10 | 1.61 | 1.72 |
| Three regions, aiming ahead | 1.10 | 1.50 | 1.57 |

Those figures are from before two more changes. A node sent its hub two convoys a turn, at any phase, and the first only
waited there. It now sends one, 0.1 s before the turn ends. And a hub stops lingering once every other hub has been heard.
On 52 simulated nodes, the median went from 0.53 to 0.40 s and 99% from 0.88 to 0.64 s, with 20% fewer calls.
A turn of 0.4 s was quicker still, but cost a sixth more syncs and left too little time to find a silent hub.

| Each sender's slowest in a second, s | Half | 99% | All |
|---|---|---|---|
| Before: 100 machines, one site | 0.94 | 1.85 | |
| 48 machines, one site, one minute | 0.73 | 1.27 | 1.41 |
| 48 machines, three regions, three minutes | 1.24 | 2.13 to 2.18 | 2.41 |
| The same, in the second minute after a restart of every node | 1.22 | 3.26 | 3.45 |

The slowest come in the second after a close. I take them for batches that find their window closed, and travel twice.
Sending those ahead to the next window would save the trip, but would make some records late that need not be. Not built.

## What went wrong, and what was left

- With a period of 4 s, a 2 s lead-in took half of the time for reissues, and two of 220 seeds did not catch up. While
  reissues wait, it now takes 2% of a period at most.
- The new timing exposed an old race. A lead that restarted between a stand-in's two questions was not counted as dead, so
  a deadly range killed one node more. The stand-in now asks again.
- My first "mixed" grid timed the same as the one by zone. With a width of 9 and zones in turn, its columns lay in one zone.
- I expected a coverage of 6,000 windows to be costly. It is 1 MB, 130 kB stored, and takes 5 ms to publish and 1 ms to read.
- A draft is offered only once it is stored. Offering it sooner would save one round trip, but the window would be sent
  twice, and a result's holders would be a guess.
- A seat could fence for itself, and skip the owner. Its union would differ whenever a batch is in flight at the close,
  which across regions is likely. Not built.
