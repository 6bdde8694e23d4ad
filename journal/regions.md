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
| The ring's order, as before | Nearly all | One lane |
| Each row in one zone (c17ea56, removed in 86b5593) | Half | One lane; a zone's last row needs spare seats |
| **Only the lead's region** | None | Three lanes |

On a shared machine, real clusters of 36 nodes were too noisy to tell these apart. So the real analysis was run on the
modelled clocks of `benchmarks/seats.py`, with these delays put in: 81 nodes, 9.1M messages, 62 hops. Every run gave the
same groups. CPU time was charged once, and also doubled for a slow core.

| Critical path, s | CPU as measured | CPU doubled, three runs |
|---|---|---|
| One site, for comparison | not run | 1.6 to 2.4 |
| Zones mixed in rows and columns | 6.6 | 7.4 to 7.5 |
| Each row in one zone | 4.3 | 4.3 to 5.4 |
| One region, 27 seats | 2.4 | 4.7 to 5.0 |

One region wins, or ties on a slow core, and every gain in CPU counts three times for it. The grid by zone had its best
case here: 81 nodes fill it exactly, while for 99 no padding gives a near-square grid with whole rows. The model also
leaves out loss and slow start between regions, which only the grid pays. On the 9 real nodes above, one region took the
lag from 6.3 to 7.0 s down to 3.8 to 4.6 s.

A lead picks its region only if a mate in another zone is at least 10 ms away, by its quickest probe, and if 30 round
trips outlast the added work. So racks never pay for it, and nor do a few large nodes, which keep the mixed grid and
would gain from the one by zone. Across regions, each node keeps three lanes' tables ready, so any region can take over.
With the lead's region paused at the period's end, the 9 nodes published in 4.9 s, with no window missing.

## Acknowledgements

A record crosses regions up to four times: to its hub, the next hub, its owner and a mate. That is up to 0.7 s, and it stays.
Two waits went:

- A convoy sent late in a hub's turn arrived after it, and waited half a second for the next. It now goes to the hub whose
  turn it will be on arrival.
- At each slot's start every node asked the ledger to open it, while its senders waited. It is now opened ahead. Not timed.

| 100 simulated nodes, no CPU cost; s | Half | 99% | 99.9% |
|---|---|---|---|
| One site | 0.56 | 0.91 | 0.99 |
| Three regions | 1.10 | 1.61 | 1.72 |
| Three regions, aiming ahead | 1.10 | 1.50 | 1.57 |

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
