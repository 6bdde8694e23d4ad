# What the fixes of 0.4.0 cost

Release 0.3.0 (fa15b5d) and the fixes were run in turn, three times each, on a 32-core AMD EPYC machine that ran nothing
else. That was done twice: with the first half of the fixes (c6442e9), and with nearly all (ac84a99 for ingest, 8260d3d for
the lag). The traffic differs from run to run. The few fixes after those commits were not timed.

`benchmarks.capacity --nodes 6 --period 20`, in sightings a core-second:

| Code | Runs, in order | Median | 0.3.0's runs beside them | Median |
|---|---|---|---|---|
| First half | 218,552; 227,571; 198,951 | 218,552 | 256,201; 251,855; 225,213 | 251,855 |
| Nearly all | 233,976; 227,842; 213,631 | 227,842 | 233,366; 268,644; 246,683 | 246,683 |

`benchmarks.refresh --nodes 8 --window 15 --horizon 90 --refreshes 3`, as the worst lag in seconds:

| Code | Runs, in order | Median | 0.3.0's runs beside them | Median |
|---|---|---|---|---|
| First half | 2.62; 2.63; 2.56 | 2.62 | 2.59; 2.57; 2.56 | 2.57 |
| Nearly all | 3.02; 2.92; 2.63 | 2.92 | 4.03; 2.50; 2.59 | 2.59 |

Ingest with its refresh does 8 to 13% less for each core. It was lower in five of the six pairs, and the ranges overlap, so
the size is rough, and the second half of the fixes cannot be said to have cost or gained anything. The cost was not traced
to any one fix.

The lag's median rose by 0.05 s and then by 0.33 s. The second series was noisy: its processors were kept waiting by the host
in five of its six runs, most in the first pair. About 2.1 s of the lag is the grace and publishing, so at this size it says
little about the analysis itself.

All 24 runs agreed with a central run and passed the count check, which demands 99.9% of what relays that were not cut off
had sent. Some counted less than all that was sighted: down to 99.25% with the fixes, and 99.06% without.

## The last fixes

The code at 7c0ac31 and the last fixes (8bcfadc for ingest, 0d2572b for the lag) were run in the same way. The few after those were not timed.

| Figure | 7c0ac31, in order | Median | The last fixes, in order | Median |
|---|---|---|---|---|
| Sightings a core-second | 217,050; 222,395; 228,134 | 222,395 | 192,236; 226,782; 212,694 | 212,694 |
| Worst lag, s | 2.66; 2.73; 2.58 | 2.66 | 2.63; 2.87; 2.53 | 2.63 |

Ingest does about 4% less again, though the ranges overlap. Each sighting now carries a mark of its relay. The lag did not change.
