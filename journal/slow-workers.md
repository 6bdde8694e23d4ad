# A dead, paused or slow worker: restart, or hedge

Slow nodes are now found before the plan: [bad-nodes.md](bad-nodes.md). `pace.py` and these trials are at 31b22f7.

A refresh is several hundred collective steps, and each waits for every seat. So one bad node sets the pace for all.
The first design restarted the attempt when a node died or fell silent, with a crew mate in its seat. A node that was
slow but still answered was never replaced.

## What was built

| Option | Commit | How it works |
|---|---|---|
| Restart on failure | fd35deb | A failed call ends the attempt everywhere, and the lead plans another. |
| Hedge | d29bb26 | Every seat logs the mail that it sends. A mate runs a twin of the bad seat from the start, on the replayed logs. Mail then goes to both, and the first answer to each step wins. |
| Restart on failure or stalling | 43896ef | As the first, but the lead also gives up a first attempt for a node that stalls. |

The last two need to know who is slow. Seats' own timings are a poor guide: every seat waits, and a stopped node loses
much of its time while it seems to be waiting for mail. So `refresh/pace.py` asks the hosts directly. Once a second,
each takes 10 ms naps for half a second and adds up the overrun, less the CPU time that its own process used meanwhile.
A host stands out if it lost over half of the time while the median host lost under a tenth.

## Figures

`python -m benchmarks.stragglers --trials none,slow@0,kill@1.5,pause@0,kill@0`: 25 nodes pinned to a core each on a
quiet AMD EPYC machine, 125,000 users and 2.8 million messages a period. Seconds from closing the period to reading the
result, on a replay clock, so with no grace and no ingest meanwhile. The slow node is stopped for 80 ms in every 100.
All three runs are shown. In every run, each period had the same signature and the same members under every option.

| Fault | Restart on failure | Hedge | Restart on failure or stalling |
|---|---|---|---|
| None | 2.65, 2.67, 3.60 | 2.63, 2.70, 2.76 | 2.73, 2.80, 2.94 |
| Killed at the close | 3.43, 3.56, 3.81 | 3.51, 3.62, 3.84 | not run: the first column's path |
| Killed 1.5 s in | 4.77, 4.79, 5.37 | **3.70, 3.72, 4.18** | the same |
| Paused at the close | 5.37, 5.44, 6.77 | 5.27, 5.31, 5.40 | the same |
| Slow throughout | 7.84, 7.98, 11.96 | **4.40, 4.52, 4.56** | **4.35, 4.48, 4.61** |

## The choice

Restart, and for stalling too. The slow node was the worst fault, worse than a dead one, and I expected it to be where
hedging would pay. But the whole gain came from noticing the node. Once it is noticed, a restart is as quick: either way
the mate must load the lane and do all of that seat's arithmetic on the same core as its own. A pause costs both sides
the same 2 s of silence.

Hedging wins only when a node dies well into the analysis, by about a second here. It can never save more than one
refresh's length, against an allowance of 15 s more with a node down. For that it needs:

- every seat to keep all its outgoing mail until the attempt ends;
- seats that outlive the calls that start them, with a separate message and a timer to stop them. A restart gets that
  clean-up from cancelling one call;
- twins that agree exactly, because peers mix their letters. They did here, on one machine. On machines whose BLAS
  differ nothing would ensure it, and a restart never mixes two runs of a seat.

Only a first attempt is given up for stalling, so a wrong guess costs one restart. The comparison with the median keeps
an overloaded machine, where every node stalls, from restarting for nothing.

## What this does not cure

A slow lead keeps its seat. So does a second slow node, and one whose disk, link or processor is slow without its process
being stalled.

## On 319 machines

The first full-size refresh restarted for a stall that was over moments later, and lost about 8 s. Among hundreds of
virtual machines one is nearly always stalled for half a second. A host must now stand out in three samples in a row,
and a first sample is taken less often. That adds about 1.5 s to the slow-node figure above, by arithmetic; it was not
timed again.

The machines that did set the pace there were the kind that this does not cure: never stalled, but twice as slow as the
median, with a hot relay on the same core.
