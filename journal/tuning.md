# What held up the new refresh on 400 machines

## The problem

The rebuilt refresh took 9.2, 8.5 and 9.2 s on 400 one-core machines, against a target of 5. It took 10.3 s with a frozen node, 9.0 s with a killed one, 10.6 s with a dead lead,
15.3 s beside 25 analysts, and 23.3 s with a zone frozen. These are single refreshes of one run, on shared hosts whose processors differ by up to a factor of two.
We read every member's [timeline](where-the-time-goes.md) step by step: when the median member had sent, when the last had, and what its machine was doing.

| Part of a steady refresh | Seconds | The median member's CPU, ms |
|---|---|---|
| Grace | 2.0 | |
| Until nine in ten have read, and sent their first payload | 0.3, or 1.0 in the first after the backlog | 42 |
| Until the last has | 1.0 to 2.0 | |
| The other two rounds of names and clocks | 0.5 to 0.6 | 65 |
| Index, with the end of counting | 0.65 to 0.85 | 110 |
| Screen | 0.8 to 0.95 | 125 |
| Scale | 0.45 to 0.5 | 40 |
| Tucker3 | 0.35 to 0.45 | 5 |
| Two matchings, and the excerpts' way to the root | 0.65 to 0.95 | 70 |
| The root's tail | 0.25 to 0.5 | |
| Describing, storing, publishing, and the client's read | 0.55 to 0.75 | 10 |

## The changes

**None of these gains has been measured on the machines by itself.** Each is the time that its cause took in those timelines, unless the row says otherwise.

| Change | Evidence | Gain |
|---|---|---|
| Only the root's neighbours in the tree dial it | Every seat sounded the root and its partner when the plan came. In all three steady refreshes those hosts had no idle time from 0.5 s to about 3 s, about 200 nodes logged them as silent, and the last reader was one of them or needed one. Once that also ousted a healthy lead. | 1.0 to 1.8 s whenever the root has moved |
| All seats reduce from 50,000 records a seat | From the last round of names to the result took 4.5, 4.3 and 4.3 s with 396 reducers, and 5.0, 5.0 and 6.4 s with 195. The screen and the matchings made the difference. [The model](star.md) has the same order, by 0.1 to 0.2 s. | 0.1 to 0.6 s. The slower three each had a node lost, so the comparison is not clean |
| The root is the last refresh's quickest node, and not the lead | The root's own steps took 0.87 and 0.94 s on leads, and 0.54 s on another node. The 20 quickest members of one refresh were busy for 0.6 s in the next, and the median one for 0.73 s. | About 0.3 s |
| A mate counts an owner's lateness from the close | The frozen node's mate read for 1.4 s, nearly idle, since that node also owned the last window. The killed node's mate took 0.1 s. | About 0.3 s in the simulator. More where sealing is slow |
| A column is polled whole once two of its nodes are passed over | With 18 columns and three zones, a column is all of one zone. Its nodes were found silent in turn, so mates were called at 12 to 18 a second, and the last 58 only after 9 s. | About 4 s with a lost zone. With a column of 64 nodes frozen, a job in virtual time went from 4.75 to 2.25 s |

The two shapes were compared by accident. The backlog's late records made the first seats look three times as large, so all reduced, and later ones fell under the old bound of 250,000.
We did not measure where the shapes tie. At the new bound, a seat is well under half of the measured one.

## Wrong guesses

- **That the critical path of the report could be trusted.** It follows a mate's replay, and so put 4 s on payloads on their way. The median payload was taken 10 ms after it was sent, and 99% within 0.1 s.
- **That the seats looked large because of sightings.** It was the backlog.
- **That lost packets made idle receivers 0.2 to 0.4 s late,** about once a refresh. The median machine had only 16 timeouts in 22 minutes. Nearly all those receivers ran two seats. We have no cause.
- **That leaving slow nodes out of the sums would pay.** Only a tenth are known to be slow, and each of the other reducers then has twice the work.

## What stands in the way of 5 s

By the table, a steady refresh should now take about 7 s. The largest comes first. [A later entry](after-the-close.md) tests these, and refutes parts of the second to the fourth.

1. **Each step waits for a tail of three to eight times the median member's CPU, which adds up to about 2 s.** A step of 45 to 90 ms has its last sender 0.2 to 0.4 s after the median. Those hosts had 30 to 50% stolen just then, or ran two seats.
   No mate can be called in so soon. So the cure is fewer steps after the close, or less CPU in each, where a millisecond saves about three.
2. **The grace is 2 s in which the machines are 70% idle.** Counting, the index and a lane's own cells take 230 of a member's 450 ms, and the last early pass is 30 s old. A pass within the grace could leave only the last records to add.
   Running the names and clocks then, and checking them in the index's round, would save up to 0.6 s more.
3. **The end takes 0.8 to 1.3 s after the excerpts have come.** The tail is 0.2 to 0.35 s of CPU on one node, and could be shared among the root's helpers by candidate. Then come a round for describing and the publishing,
   while all machines are 65 to 90% busy ending the job.
4. **Mates cost their hosts.** The own seat of a host with a second one was busy for 0.8 to 1.05 s, against 0.6 to 0.75 s. A mate that is called in takes 40 to 65% of the core in the node's own process for half a second, for handshakes and the replay,
   and that has no low priority. So its host turns late and gets a mate in turn. Of 10 to 30 such calls in a refresh, few won a step in the steady ones. Calling none once the lanes' heavy steps are over is untried.
5. **A frozen node costs 2 s.** Its silence is noticed after 0.7 s. Sealing around it then probes it, and probably waits 0.5 s for its copy too.
6. **Queries over the whole cluster added 6 s.** Five of them were under way as a refresh began, and held members stop only at their next payload. Their spares all diverged at the third step, and were called again.
7. **After a zone's loss the nodes' own processes took half of each core for 4 s,** and the rest of the job took twice its usual time on doubled seats. We did not profile that.
