# Where a failed node's senders go

## The problem

On 400 machines a killed owner cost a refresh about 2 s. On 24 nodes with the same load it cost 10 s, though the first
attempt failed at once. At half that load, the phases that compute were four to eleven times slower and those that wait
much less so, which points to one saturated node.

Three rules each chose "the next node round the ring": for the failed node's windows, for its seat in the refresh, and
for its clients. The first two have a reason, since that node holds the data. The third had none. Among 400 nodes it moves
one relay. Among 24 it moves 17, onto a node that was already using 0.4 of a core and has just been given two seats.

## The options

| Option | Outcome |
|---|---|
| The next node (1b77869) | Below |
| Across the ring, and one node further for each lap of the sender's number (8d3b3d6) | Chosen |
| A random node for each request | Not built. It would open a connection, and with TLS a handshake, for most requests. |
| The seat goes to the second mate, and the windows to the first | Not built. It might take some of what remains. |

## Results

    python -m benchmarks.refresh --nodes 24 --users 2000000 --seed 72 --no-backfill --feeders 6 \
        --window 30 --horizon 60 --refreshes 1 --faults kill-owner,kill-lead

Three runs of each in turn, on an idle 32-core AMD EPYC machine. That is a million sightings a second, but a range of only
60 s, which is too short to find most planted groups. Each run's last result matched a central run.

| Seconds | The next node | Across the ring |
|---|---|---|
| Lag, no fault | 8.1, 7.5, 6.7 | 7.4, 7.8, 7.5 |
| Lag, an owner killed | 21.7, 19.4, 19.9 | 10.9, 11.9, 13.2 |
| Lag, the lead killed | 25.1, 23.8, 19.8 | 14.0, 12.8, 14.3 |
| Slowest acknowledgement after a kill | 4.3 to 11.3 | 1.7 to 2.8 |

## A wrong guess on the way

I found this while checking that [shedding](overload.md#a-core-that-is-too-slow) had slowed nothing. It had not, but two
of its three runs held under 99% of their messages, and all three of the old build's held 100.00%. That looked like a
regression. The generator's netsplits follow the wall clock, and its schedule for that seed put one in every short result
and in none of the others. Runs in turn do not share their traffic, so a short range needs that check.

## What it does not fix

With the full 15 minutes on 24 nodes, a kill still cost 111 and 136 s, against 27 and 46 s with no fault. Of that, 51 and
60 s passed before names were resolved, most likely in the stand-in's making of two million messages' tables from cold.
Screening then took 33 and 46 s. There is no run of the old build to compare. I would next share a failed node's lanes between both of its
mates, or keep the first mate's tables warm at twice the memory. Neither is built.
