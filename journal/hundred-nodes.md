# Faults on a hundred nodes of one machine

**Problem.** A power cut, a lost rack, a split, a frozen node and a start of everything at once had been tried on real machines only before the fixes of 0.6.0. No such machines were at hand for those fixes.

**Method.** One machine with 32 cores ran 100 nodes with TLS. For the faults they had three zones and three etcd members. The power cut kills every process at once, so it tears no writes. Other tests shared it, with a load of up to 44, and there was one run of each fault. So the counts are evidence, and the times are not a measure of the product.

    python -m benchmarks.starting --nodes 100
    python -m benchmarks.faults --nodes 100 --rate 2000 --periods 1 --faults power_cut third_silent split one_frozen

**Results.** Queries counted exactly what had been acknowledged, in both runs. `shoal verify` agreed with one version of the start, and with one of each fault. Those versions had 11,673 to 39,935 messages and no groups, so this checks counts and the model's fit, but not members.

| Fault | Longest with no acknowledgement | Lag of its period | Healthy after its end |
|---|---|---|---|
| None, just after the start | 5.5 s | 11.7 s | 7 s |
| A power cut of all nodes | 22.8 s | 48.4 s | 3 s |
| A third fall silent | 1.4 s | 16.2 s | 19 s |
| A split | 1.6 s | 16.7 s | 10 s |
| One node is frozen | 1.5 s | 4.3 s | 4 s |

When nodes and relays started together, all nodes were ready after 15 s, and all that was sent meanwhile was acknowledged after 39 s. No node dialled more than 28 others.

The power cut misses the benchmark's targets of 10 s of silence and 15 s more lag, since a hundred processes must start on those cores. An earlier try on four crowded cores never came up.
