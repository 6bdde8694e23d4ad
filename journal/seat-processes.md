# Seats as child processes, and failure that is seen and not inferred

## The problem

After a five-minute power cut of 24 two-core machines at full load, 0.2.0 gave no sound result for ten minutes. Seats ran
on threads of the node, so a busy node fell silent. Silence counted as death, and deaths condemned a range: one was
published as failed because four nodes "went down while analysing it", though no process had died, and four overlapping
ranges inherited that. The inference had been added for a real fault, a range that killed each node that took it. Nothing
in a node's own process can tell "my analysis killed me" from "I am slow", so every rule that tried was a guess.

## The options

| Option | For | Against | Fate |
|---|---|---|---|
| Threads, with better rules about silence | No hop for payloads | It still guesses. One core a seat. A hang cannot be ended. | The loser: the parent of "Run seats as child processes" |
| Fork the node for each attempt | Tables come free | The node has threads and sockets, the child pins a copy of its memory, and every page is cold | Not built |
| Lasting children that own the tables | No shared memory | A query and a refresh would share a process, so a death has two suspects, and a kill loses the tables | Not built |
| `multiprocessing`'s fork server | A kept library | It adds a tracker process and a socket in a temporary folder, imports everything again, and does not end busy children when the node is killed | Not built |
| A small forker, lasting children, tables in mapped files | One task a child, so an exit names its task | A hop between processes for each payload | **Chosen** |

## Threads against processes

Each node was pinned to its cores on a quiet 32-core machine, on a replay clock with no ingest. Old and new ran in turn, three
times. All runs gave the same signature. Seconds from the close to the result:

| Nodes | Threads | Processes |
|---|---|---|
| 25 with one core and 5,000 users each | 1.62, 1.09, 1.20 | 1.51, 1.19, 1.14 |
| 3 with two cores and 50,000 users each | 4.78, 4.43, 3.42 | 2.17, 3.10, 2.85 |
| 3 with four cores and 50,000 users each | 3.67, 4.26, 3.65 | 1.96, 2.44, 2.20 |

So the hop costs nothing that shows on one core, and sharing a seat gains 1.55 times on two cores and 1.7 on four. A query,
which has no last window to seal, gained 1.75 and 2.0 times.

Real machines gain less. On 24 with two cores, under full ingest, one process a seat took 25.5 s (one refresh), and two took
17.2 to 22.4 s (six refreshes). I had expected 12. Ingest and the network's tunnel already use a quarter of each machine, and
hosts differ. Of 14.2 s on the critical path of the slowest refresh, 4.9 were computing, 4.2 were a seat off its core, and 5.1 were
payloads on their way. One machine needed 5.8 s of CPU where the median needed 3.2, and had taken 4.6 s to seal its last
window. Seating by measured pace is what that calls for, and it is not built.

## How a seat is shared

A table is cut into shards by bits of the name's hash, when its window is sealed. Process p of any seat has the users whose
bits leave p. So the team is the old grid with each seat repeated along its row, which needs no new link, and each process deals
an absent node's users only to its likes. Masking whole tables in each process was simpler, but copies every row after the close.

## What counts as failure

An error in the analysis, a crash, the child's own memory limit, or a kill while the kernel's count of memory kills rose.
Any other kill is somebody else's doing, and only costs an attempt. The list of casualties, probation and the spreading of a
failure to overlapping ranges all went.

## What I got wrong

- **Shedding could not go.** I thought that low priorities for children would replace it. With five nodes on one core the nodes'
  own loops took 69% of it and the children 5%, and results stopped. Small batches and the reading for queries run in the node.
  Shedding is back as it was, but as back-pressure only: no other node hears of it.
- **That was not enough either.** On a saturated core every record is late, and owners read a sealed object for each few of them, which
  was a fifth of the nodes' CPU. Repair on a busy node also fetched one object at a time, slower than they were made. Both are load
  that adds load. For records that are only just late, or on a node that is shedding, an object is now read only for
  about 125 of them or more. Doing that for every record stored a small backlog five times. Repair is back to eight at once.
- **Ending every spare child was costly.** A small cluster forked 67 children in 37 s. Keeping three small spares made it 12,
  and took a quarter off the children's CPU.
- **Load still passed for slowness.** Under a backlog, nodes set themselves aside for "stalls", which restarted an attempt. A node
  now takes no reading in a second in which it used half a core itself.
- **A child that was paused alone stopped everything,** since its node went on answering. The node now wakes it.
- **The newest range did not come first** after the first real power cut. A lead claimed the range of the slot that had been open,
  a moment before all the overdue slots closed together.

## A failure in mid-analysis still starts again

Replaying logged payloads to a stand-in would spare the other seats their second run. It was built once
([slow-workers.md](slow-workers.md)) and gained 1.1 s. With large seats it gains nothing, since the stand-in must redo a whole seat's work
alone while the rest wait. With 400 small seats I estimate 2 to 4 s. It needs seats that outlive the call which brought their plan, and
payloads that are equal bit for bit on another machine. I left it. A killed node or child is known at once, and a silent one after 2 s.
