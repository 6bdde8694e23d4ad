# A refresh while nodes restart, and a lead in a split

## The problem

Two faults stopped all results, though every promise held.

- Twelve nodes were restarted one after another, each as soon as the last answered `/healthz`. A refresh of 14 million messages, which took 13 s on
  four cores, gave no result in 90 s and 28 restarts. An attempt is lost when any seat leaves it, and some node left every three seconds.
- Four of twelve nodes were cut from the rest, and both sides reached the ledger. A stand-in that could not reach the lead took it for dead, so
  the sides took the lead from each other over 70 times, and no period got a result.

## Restarts

| Option | Outcome |
|---|---|
| Remember who has dropped out, and seat the others | Reasoned, not built. In a rolling restart the next node to go is always one that has not dropped out yet. |
| Hand a seat's state to a mate, or checkpoint the analysis | Not built. The state is in child processes, in the middle of some 60 rounds, and a refresh at full size takes only 6 s. |
| Finish the seat before stopping | Chosen. With 8 million messages on four cores, the result came after 10.4 s and two restarts. |

Finishing is what gains the result. A node that has been told to stop declines new seats, which costs an attempt that has only just begun, and
that node is then left out. The next node to be told has a seat by then, and keeps it. The wait is limited to a minute, which is under systemd's 90 s. Queries are
not waited for, since one may take many minutes and its client can ask again. `shoal up` stops its nodes at once, because they all go.

Leaving out nodes that have just started gains nothing in a rolling restart. It is for nodes that keep crashing, of which a new lead would
otherwise learn by losing one attempt to each. The lead asks who they are during an attempt, so the next one starts no later for it. The first version left out up to half of the
nodes. That could double the others' work after a zone's restart, and [make them dial far beyond their peers](bounded-start.md), so it is a quarter.

## Kills

A node that gets SIGKILL finishes nothing. Twelve nodes on four cores were killed and started in turn, one every 2.4 s, during a refresh of 4 million messages.

| Option | Outcome |
|---|---|
| Leave out those that have dropped out | No result in 90 s and 37 restarts |
| Keep every message of an attempt, so that a mate can replay a lost seat | Not built. [It is no cure](bugs/random-kills-starve-the-refresh.md) when kills come faster than a replay. |
| Seat the half that has started most lately | Chosen. The result came after 21 s and 8 restarts. |

The nodes that seem the least steady are the safest in a sweep, since they have had their turn. A share f of the nodes takes 1/f as long, and is left alone for
1 - f of the sweep, so half is the best share. A lost rack looks like a sweep at first, and halving the seats would only add to its lag. So the lead waits until a node that dropped out has come back.
[Kills in no order](bugs/random-kills-starve-the-refresh.md) need smaller shares, and a lead that is among the seats.

## The lead

Waiting for [the agreed view](the-view.md) to mark a silent lead would have been simplest. But it takes 5 to 7 s, and a paused lead used to be
replaced in 2.5 s. So a stand-in that gets no answer has its mates ask too, at the same time. A dead lead is silent to all of them, and is replaced as soon as
before. A lead behind one bad link is not replaced at all.

That alone does not settle a split, since a rival's mates may all be on its side. So a node that is away never claims, and stands back if it leads. The sides may swap
the lead a few times until the view comes. In the split above, all five periods then got a result, with lags of 9, 4, 3, 3 and 3 s. Before the view was agreed, this rule by itself did
harm: one cut link made the lead's mark come and go, and it stood back at the first.

When a lost rack held all copies of the last version, the next lead waited 20 s for its group ids. That was most of the lag. It now waits 8 s, which still
outlasts a restart. The price is that groups have stop-gap ids after an absence of 8 to 20 s too, until the holders are back.

## Overdue

Status took the time overdue from the calendar. That is nothing on a replay clock, and starts again with each period that has no records. Each node now also
counts how long it has seen a refresh due with none published. Shedding still goes by the calendar alone, so replays are not slowed.

## Checking progress

The trials wait for progress with the fault in place, and set no time limits, so that they hold on a loaded machine. Release 0.4.0 fails the two that were tried on it, the split and the
full disks. The times come from `benchmarks/faults.py`. Its first version began a fault in the slot after the last had ended. That slot's crews still left the victims out,
so some faults cost almost nothing. It now waits for a fresh slot. The first trial with a bridge had three nodes on each side, and failed because the view rightly chose the other three.

On 48 nodes, [every fault](../docs/performance.md#while-a-third-of-the-nodes-fail) cost under 10 s without acknowledgements and under 15 s of lag, in one run each. A silent
third came closest, at 14.5 s. With 16 full disks, half of the batches waited 5 s and one waited 16 s, where on 12 nodes the worst was 4.4 s. [The disks had filled one after another](the-view.md#three-later-changes).

On a machine with three to seven times as much work as cores, two split trials failed: periods that had been passed over got no first version, while reissues for gaps
went ahead of them. Those periods now come first. The split trial passed afterwards, but was not repeated under that load.
