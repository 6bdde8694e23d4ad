# A calendar that does not grow

## The problem

The calendar is one ledger entry, and every node is sent all of it at each change. It had a span for every stretch of opened slots with the same nodes
away, and kept each for two retentions. That failed in three ways.

- A quiet cluster with 30 days of retention refused its 8,193rd message, since each message made a span.
- With 1,000 nodes coming and going, it reached 562 kB, and each change took every node's loop 130 ms. After 2,048 such spans, which is under four days, new crews
  stopped leaving out dead nodes. A node that started also worked out the crews of every span.
- Past 256 outages the oldest merged, so time in which the cluster had run was listed as down.

## What is needed of an old slot

Its crews are needed only to seal its windows. Whether it was opened is needed for as long as it is retained, because that tells a window that is empty
from one whose seal cannot be found, and decides whether an outage makes it `down`.

## The options

| Option | Outcome |
|---|---|
| Open the quiet slots too, so that spans join up | Reasoned. Each would need a seal in every lane, and an empty slot at the edge of an outage would no longer show as down. |
| Let a span go when its lanes' manifests are made | Reasoned. Every reader would have to open manifests to learn which slots exist, and the calendar would wait for the slowest lane's folding. |
| Move old spans, whole, to entries of their own | Reasoned. Two months of flapping would be about 9 MB, for every node to read at its start. |
| Forget sealed slots' crews, and keep one bit for each slot | Reasoned. That is 4 kB at the default window, but 65 kB with windows of 10 s, and it does nothing for outages. |
| Forget sealed slots' crews, and file old runs and outages in blocks that never change | Chosen |

We first meant to let the lead's review say which slots are sealed, since it reads the seals anyway. But its list of unsealed windows drops those below
the floor and those that an admin has given up, and such a window may still be sealed for its aliases. With a period of a day it would also come too seldom.
So one node reads the seals for itself, every eight slots. It goes only by seals that it has seen.

## What each part gains

These are from `python -m benchmarks.calendar_size`, on day 30. No cluster ran, so they leave out the ledger's own work.

| Cluster | Part that matters | Sent at each change, kB | Decoding it, ms | Read once at a start, kB |
|---|---|---|---|---|
| 50 other nodes of 1,000 are away in each slot | Forgetting crews | 562 to 3.8 | 130 to 0.16 | 562 to 3.8 |
| Half of the slots have a record | Blocks | 113 to 1.1 | 1.3 to 0.01 | 113 to 87 |
| An outage every hour | Blocks | 9.8 to 1.2 | 0.09 to 0.01 | 9.8 to 18, with none merged |

On day 90 no change took over 3.7 kB, and the quiet cluster's blocks had levelled off at 175 kB.

## The danger

Asking for the layout of a slot with no span used to give the present one. That is right for a slot that is about to open, and would be a silent
disaster for a sealed one. An owner that was paused between admitting a batch and sending it could send it to three nodes that had never been its crew.
If two of those had old pages too, they would confirm it after the seal. So everything that counts a quorum now asks `Calendar.crew`, which refuses
a slot with no span. The simulator checks every write of the calendar against the seals that truly exist.

## What stays

- A slot with a window that can never be sealed keeps its span until it expires.
- `rebuilds` has a count for each node that has been rebuilt or rebooted, since that is what stops its old process. It is bounded by the roster, at about 10 kB for 1,000 nodes.
- A replay that opens over 8,192 separate stretches without moving its clock is still refused.
