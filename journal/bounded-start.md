# Starting without dialling everybody

## The problem

A start of 996 machines under live relays never came up, with half of a node's time in TLS handshakes. On one machine, a single batch made an early node of
100 dial all 97 absent peers. A batch whose hub and corners did not answer went straight to each owner, and then to the owner's mates. Failed links were dialled again every 0.3 s.

## Routes

| Option | Outcome |
|---|---|
| Drop the straight route, and keep the owner's two corners | Reasoned. With a third of the nodes lost, one route in nine has both corners dead, and a batch needs all its routes. |
| A budget of links off the grid | Reasoned. It would be spent on dead nodes in a fault's first seconds, and be empty when a live one was needed. |
| The corners of all three owners, and then a third hop through any peer | The early node dialled 19 nodes. But with 9 of 18 nodes away, the simulator found lanes stuck for minutes, since the peer often had no route either. |
| The same six corners, and straight to the crew once the view has all six away | Chosen. It is less code, and that seed passes. |

Any node may act as an owner, so a corner tries only the owners that it has links to. The straight route needs marks, and a crew that is present. If a share p of the nodes is
present, a node takes it to about p(1 - p)^6 of them, which is at most 6%.

## Redials

Plain exponential back-off would leave a node that has been down for a minute unreachable for seconds after its return, while the operator stops the next. So the pause grows only to the
link's share of ten dials a second. Up to three failed links are dialled as often as before, and sixty every 6 s. A peer's own call ends the pause. Its gain was not measured apart from the routes'.

## What else leaves the grid

`benchmarks/starting.py` counts dials in the firewall. Its first relays sent each batch in a request of its own, and their retries alone swamped 25 nodes on four cores. They now
join up what has had to wait, as Shoal's feeds do.

With records on the grid, 64 nodes of 14 peers each dialled 17 nodes at the median, but five dialled up to 37. We had expected the roll call. It was the first refresh:
an early lead planned around the nodes that were still starting, and each node that filled their seats dialled those seats' rows and columns. Such a lead now stands back. The run of 64 nodes was not repeated after that change.

A few links off the grid remain on every node, whatever the cluster's size: to its ring neighbours, the lead, and the crews that keep a result or the watermarks.

## A budget for everything else

Of 256 nodes that started together, one dialled all 255. We had guessed at a status or a roll call going round a silent node. A log of each link's first call showed
a background duty instead, which asked every lane for its aliases. Look-ups, erasures and backups do the same, and so would the next feature of that kind.

| Option | Outcome |
|---|---|
| Make each such caller pass its question along the grid | Not built. It mends the callers that we know of. |
| Pass every call that is off the grid through a corner | Not built. In a fault's first seconds, a third of the lead's few such calls would wait for a silent corner. |
| Dial the first few, and pass the rest through a corner | Chosen. It is in the links, so no caller can get round it. |

Probes, appends and seats are always direct. They go only to mates and to a plan's neighbours, and eight links are left for them.

With the same duty at work, the most that a node of 256 dialled fell from 255 to 52, against a limit of 60. The median stayed at 30. All were ready after 35 s.
The benchmark had said 85 to 300 s before, but that was its own doing: it asked one node after another, from a thread that its relays starved. In that last run the machine
had three times as much work as cores, and acknowledgements still took 20 s half a minute after the start. In an earlier run they took 1.3 s after two minutes.
