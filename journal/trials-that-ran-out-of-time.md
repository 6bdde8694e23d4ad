# Two trials that failed on a slower machine

One run of all tests on release 0.6.0 took 57 minutes, where others took 37, and two trials failed. Neither left a history.

- In `third-lost` on etcd, no node called the cluster healthy in time, and one range waited 136 s for its first result. Nothing was read back, so the checker called three promises broken.
- `lead-killed-3` on etcd passed the limit of 600 s, and its log was empty.

Both were run again on fewer cores of a busy machine, with nothing else changed. Each row is one run.

| Trial | Cores | Outcome |
|---|---|---|
| `lead-killed-3` | 3 | It held in 118 s, and no wait used over 7% of its limit. |
| `lead-killed-3` | 1 | It was still auditing after 880 s, with an empty log. The four kills took 228 s, and none of their waits ran out. |
| `third-lost` | 2 | It held in 290 s. The cluster was healthy 37 s after the nodes returned. |
| `third-lost` | 1 | It failed in five runs of five. In three, the cluster was not healthy 120 s after the nodes returned. Two gave up earlier, while they were away. |

## `third-lost` was starved, and lost nothing

The trial stopped at the first wait that ran out, so it could not say whether the cluster was slow or wrong. It now reads everything back even if the last wait for health has failed.
One starved run was given six cores at the moment when it gave up. A range had by then waited 139 s. The cluster was healthy 26 s later, and every promise held: 237,933 acknowledged lines
were accounted for, and 16 versions matched the central run.

Slowness adds work in three ways, which is why halving the cores does much more than double the time.

- A line whose acknowledgement takes a second is sent to other nodes as well, and its copies arrive late. 70% of the starved run's acknowledged lines were late, against 3% in a run with enough CPU.
- The traffic goes on during every wait, so a longer wait leaves more ranges to reissue and to read back.
- While nodes are away, each refresh waits again for the same lost windows. That took 2 to 8 s of a 6 s period.

A profile of a node in a trial is flat, and nothing in it takes over 6%. So no small change would help. These are faults of the refresh and of intake under overload, and they stay in the known issues.

## `lead-killed-3` has two possible causes

Starvation gives just those symptoms, as the table shows. So does a bug of the product. A trial ends by sending SIGTERM to `shoal up` and waiting, and the signal's handler raised an exception wherever the command was.
Inside `Popen.poll`, that could leave the object's lock taken, and the later `wait` never returned. A supervisor that polls without a pause hung in 6 stops of 40, and in none of 40 once a stop was put off until the poll had ended.
The real one polls ten times a second, so the chance is far smaller, but `shoal up` had been seen to hang once before. `shoal host` had the same fault.

We cannot tell which it was. A trial now logs each step, and one that is cut off prints that log and takes its cluster with it.

## What changed for the trials

No trial's load, seed, waits or limits changed. Eight used to run at once whatever their sizes, although they have 3 to 18 nodes. Each now waits until three cores for every five of its nodes are free of other trials,
which is about twice its mean use. That cannot protect it from other work on the machine.
