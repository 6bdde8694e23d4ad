# What the fixes of 0.6.0 cost

Several fixes add work to hot paths. A large window now pays one more sync for each commit, the detector makes more rounds to
leave out those who quote a raid, and the search for far copies reads more. We chose the right answer each time, and record the cost here.

## Ingest

Release 0.5.0 and commit f6155ef4 ran in turn, three times each, on an otherwise idle machine with 32 AMD EPYC cores. Its host was
shared, and its speed varied. The command was `python -m benchmarks.ingest --nodes 25 --rate 30000 --feeders 8`, in which each relay
stamps its own times.

| | 0.5.0 | With the fixes |
|---|---|---|
| Sightings for each core-second | 151,702, 150,559 and 183,904 | 144,690, 158,205 and 175,187 |
| Median time to an acknowledgement | 0.44, 0.41 and 0.34 s | 0.49, 0.37 and 0.36 s |
| The same, 99th percentile | 1.2, 0.84 and 0.61 s | 1.3, 0.75 and 0.98 s |

The new code was worse in two pairs of the three, and each difference is smaller than the spread between runs. This benchmark does
not check the results' counts.

## The refresh

Release 0.5.0 and commit d355bb76 ran in the same way, with `python -m benchmarks.period_cost --nodes 20 --users 300000 --seed 7741`.
Every run counted all 6,763,694 messages, and found 36 groups, none of them false.

| | 0.5.0 | With the fixes |
|---|---|---|
| Lag of the first result | 1.72, 1.29 and 1.29 s | 1.47, 1.34 and 1.39 s |
| Lag of its reissue | 1.39, 1.30 and 1.29 s | 1.46, 1.35 and 1.40 s |
| Core-seconds for sealing and both | 41, 35 and 33 | 38, 32 and 35 |
| Hops in a refresh | 34 | 50 |
| Evidence exchanged | 12 MB | 17 MB |

The sixteen more hops cost little on one machine. Between regions each would cost a crossing.

After the fixes to expiry, far copies and quoters, commit 48cabebc was timed in the same way with seed 9127. Every run counted all
6,765,640 messages, and found 36 groups, none of them false. The hops and the evidence were as above.

| | 0.5.0 | With the fixes |
|---|---|---|
| Lag of the first result | 1.57, 1.37 and 1.21 s | 1.36, 1.20 and 1.30 s |
| Lag of its reissue | 1.23, 1.54 and 1.22 s | 1.42, 1.31 and 1.33 s |
| Core-seconds for sealing and both | 34, 38 and 30 | 33, 30 and 32 |

## Not measured

Long passes and searches have not been timed against 0.5.0. Nor has a query's own search for twins when weeks are retained, or a
verdict's search of all other verdicts for exceptions. The lags on real machines in [Performance](../docs/performance.md) are from before these fixes.
