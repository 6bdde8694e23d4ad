# What the fixes of 0.4.0 cost

Release 0.3.0 (fa15b5d) and the fixes as of c6442e9 were run in turn, three times each, on a 32-core AMD EPYC machine that
ran nothing else. The traffic differs from run to run. The few fixes after c6442e9 were not timed.

| Benchmark | Code | Runs, in order | Median |
|---|---|---|---|
| `benchmarks.capacity --nodes 6 --period 20`, sightings a core-second | 0.3.0 | 256,201; 251,855; 225,213 | 251,855 |
| | Fixed | 218,552; 227,571; 198,951 | 218,552 |
| `benchmarks.refresh --nodes 8 --window 15 --horizon 90 --refreshes 3`, worst lag in seconds | 0.3.0 | 2.59; 2.57; 2.56 | 2.57 |
| | Fixed | 2.62; 2.63; 2.56 | 2.62 |

Ingest with its refresh does about 13% less for each core. It was lower in each pair, by 10 to 15%, but the ranges overlap, so
the size is rough. The cost was not traced to any one fix. The lag rose by 0.05 s. About 2.1 s of it is the grace and publishing,
so at this size it says little about the analysis itself.

All twelve runs agreed with a central run and passed the count check, which demands 99.9% of what relays that were not cut off
had sent. Three counted less than all that was sighted: 99.25% and 99.37 to 99.54% with the fixes, and 99.96% without.
