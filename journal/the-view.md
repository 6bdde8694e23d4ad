# One agreed view of who is usable

## The problem

Each node used to mark its silent ring neighbours away, and to strike out its own mark. Three drills showed where that stops a cluster.

| Fault | What happened | Why |
|---|---|---|
| Four of twelve nodes are cut off, and both sides reach the ledger | No period got a result, and the lead changed over 70 times. | Each side marked the other, and every node unmarked itself. |
| 14 neighbours of 30 die | Nothing was acknowledged for over 200 s. | The marks crept inwards, four at a time. Each let a sender open one more slot with a dead crew, and a record looked only three slots on. |
| Two neighbours of nine run out of disk | Nothing was acknowledged until space was freed. | A full node answers probes, so it stayed in every crew. |

All three have one cause. A node acted on what it saw itself, and nobody saw the whole.

## The options

Only the last was built. The others were worked through on paper, and the counts are for 1,000 nodes.

| Option | Why not |
|---|---|
| Keep local marks, but let a node mark only if it reaches most of a sample | A sample cannot settle a nearly even split. The marks end in some set with no bad links, which need not be the larger side. |
| One judge probes everybody | It dials 999 nodes, and it may be on the smaller side. |
| Gossip heartbeats | They take several rounds to cross the cluster, and show who is reachable through others. So they cannot see a split that one node bridges. |
| Flood a roll call over the grid, and let only a majority write | A side cannot tell a dead majority from one that is cut off. It needs leases or heartbeats in the ledger as well, and an election among hundreds of callers. |
| A roll call through the ledger, answered only by nodes with something to report | It saves writes, but silence then means both "all is well" and "dead". A node that cannot dial out would get its whole row and column marked. |
| **A roll call through the ledger, answered by everybody** | Chosen. |

The ledger is the one thing that both sides reach, so any caller hears both. The choice of a side is then a pure function of the answers, and
can be tested alone. The roll sends only the old probe, so the same code runs beside release 0.4.0.

Full disks got a list of their own. A full node can still be read, and treating it as away would have repair copy all its objects to other disks,
which are probably nearly full too. It would also hold up expiry, which is what frees room.

Intake now asks the view before it sends, and has no limit on how far it looks, except in a replay. It opens a slot only if that slot's
crew would be usable, so one fault costs one slot.

## What it costs

| At 1,000 nodes | For one roll |
|---|---|
| Probes | About 64 from each node, on links that it has anyway |
| Ledger | 1,001 small writes, and one of the calendar. The answers take 24 kB with one node dead, and 223 kB in a split. |
| The caller's event loop, measured on made-up answers | 0.1 s for each of about 8 readings, and 0.01 s to choose, or 0.13 s in a bridged split |

No roll is called while the view is right. In a lasting split there is one every 14 s. A returning node waits for a roll, which takes from
0.4 to 7 s, where it used to strike out its mark within a second. A node whose absence was noted still writes the calendar once itself when it returns.

## What each part gains

| Part | Without it | With it |
|---|---|---|
| One write for all marks, and a live crew at once | 14 of 30 dead: no acknowledgement for over 200 s | The longest gap from 30 s after the loss is 0.4 s. |
| The list of full nodes | Two of nine full: none until space is freed | The longest gap is 0.6 s. |
| The larger side goes on, and an away node does not lead | None of 5 periods got a result. | All 5 did. |
| A node stands still once it is marked with a hung disk | In the simulator, a result was over 20 s late. | It comes in time. |

## Wrong guesses

- **That each node could probe just the peers that it sends to.** A short last row borrows corners from other rows, so some links were
  probed from one end only. In a one-way split such a link looked good, and joined the two sides. The simulator had 14 s without acknowledgements.
  Both ends now probe every link.
- **That taking away the bridges would leave the two parts unconnected.** One working link across was enough to merge them. The greedy
  choice then kept 12 of 24 nodes, from both sides. Two nodes now count as one part only if no third node reaches just one of them.
- **That marking a hung node was enough.** Intake moved on, but seals and reads went on waiting for its disk, since its links were alive.
- **That one bad link could always be tolerated.** If the third member of that crew dies, the other two cannot save. So it is tolerated only while
  everybody is usable.
- **That a refused batch would be the first sign of a member without the ledger.** Its saves wait for time-out after time-out, and then find the window
  closed, so none was refused for 30 s. A save that has waited 4 s now calls a roll. Such a roll marks nobody for silence unless some node has a suspect.

## Three later changes

| Change | Before | After |
|---|---|---|
| A stuck caller asks the nodes that have not answered whether they have the ledger | Two mates lose it: 14.5 s without acknowledgements at the median, and 15.4 s at worst | 7.7 and 9.8 s |
| A full disk is listed without a roll | Eight neighbours fill, one a second: a batch waits 2.9 s at the median, and 6.3 s at worst | 1.4 and 4.9 s |
| A replay lists a far slot in the calendar before it uses it | With 12 slots open and two mates dead, nothing is saved. | The record is saved at once, and a query finds it. |

The times are from the simulator, on 20 seeds and on 5. Marking a node for one missed roll would have been simpler than asking it. But every node that watches
through a paused etcd member misses one, and the question both clears such a node and shows it the roll.

The slow acknowledgements with 16 full disks of 48 had a plain cause. The benchmark fills the disks one after another, along the ring, which takes 4 s or more. The records
of a lost crew go to the next nodes of the ring, and those were just the ones to fill next. Each step then waited up to 3.5 s for a roll. A batch needs all its lanes, so
most waited until the last disk was listed. On 48 real nodes the worst wait went from 9.2 to 5.7 s, of which the filling took 4. We did not see the earlier
16 s again, and take it that the disks filled more slowly on that day's busy machine.

## What stays

- Records that move on are late. If that takes them past the period's end, they are counted by a reissue and not by the first result.
- A replay that has opened slots more than a retention ahead with a dead crew still waits for one of that crew.
- The lanes of lost neighbours all go to the next three nodes of the ring. Zones avoid that, since their nodes are not neighbours.
