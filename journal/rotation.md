# Who owns a window

## The problem

Nodes own time windows in rotation and ship only summaries. Taken literally, that has one node own a whole slot. The
first design worked out what that means at Lanternet's size: a million sightings a second on one node, and 394 of 400
idle in each refresh. It is a central collector that moves every 150 seconds.

## Options

| Cut the traffic by | Outcome |
|---|---|
| Time alone | The rotating collector above. Not built. |
| Room or relay | A user's row is split over nodes, so user factors would need aligning, and a hot room overloads its owner. Not built. |
| **A hash of the name, then time** | Each user is whole in one lane. Each lane's crew of three takes turns. |

With hot rooms, hot relays and hyperactive users on 25 nodes, the busiest node received 0.436 MB/s of ingest from its
peers and the median one 0.419. The figures at 400 are in `docs/performance.md`.

## Terms and leases, which we left out

The design had the next crew member claim a higher term in the ledger when an owner went quiet. Its own exhaustive
search never checks a term, though: an acknowledgement counts two members' synced copies, whoever asked for them. A
term would add a ledger write to every take-over, and a lease 400 renewals a second, to protect nothing.

So any node may act as owner. A sender tries the crew in rotation order, and skips a node whose link has been silent
for two seconds. The seal records who did seal. On 25 nodes under load, the slowest acknowledgement was 0.5 to 1.2 s
after a kill, and 3.2 s after a pause. The cost is that two nodes acting as owner at once each send the crew their own
copy of a message, which the union at sealing removes.

## Opening slots in the ledger

Three questions in the design each needed an answer that no clock could give:

- Which windows "could have held data" before a restart? A replay clock takes records for any time ahead.
- From which slot does a replacement join a crew, when a node with an old view may already be writing to it?
- What does it cost to move a replay clock on by a year? Sealing 210,000 empty slots is not an answer.

We first thought of a high-water mark, "opened through". One record dated 2099 would then stop a restarted node from
ever vouching again. What we kept is the set of opened slots, as runs, in the same ledger entry as the closed mark. A
slot takes no write until it is there. Opening fixes its crews, and a slot that closes unopened is empty with no seal
at all. The price is one ledger write a slot, and that no new slot opens while the ledger is down.

The same entry made the fence free. The design fenced each member on its disk. But a node reads the closed mark before
it serves anything, so its knowledge of that mark is a fence that survives even a wiped disk.

## Where each seat sits

A refresh runs on a grid of seats, one for each member. When a node is down we first meant to rebuild the grid from
the survivors. That shifts every later node by one place, so all 400 would open 38 new TLS connections at the worst
moment. Instead the dead node's seat is filled by the next node in the ring, which is a crew mate and has the data.
Only that node and its new neighbours connect. It does two seats' work, which is most of the extra lag with a node down.

The design also had the lead gather every window's digest into the plan. Workers read their own lanes' seals instead,
since a seal never changes, and report them up the tree. The plan stays a few kilobytes, and a worker starts as soon as
its own window is sealed.
