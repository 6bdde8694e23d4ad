# The ledger: one clerk for SQLite, and etcd members that distrust their disks

All figures come from one 32-core machine that was running other work (load 10 to 40), so read them as ratios.

## Sharing one SQLite file among 400 nodes

The design had each node open the file itself. Two needs pulled against that. At a slot's end every node writes within
half a second, on the refresh's critical path. And fault runs pause nodes with SIGSTOP, which must not stop the others,
though a paused process keeps its locks.

I built four, and gave each 400 nodes that all at once make three gets, a scan of 24 entries and a swap
(`benchmarks/ledger.py`, three runs each). The losers are in `benchmarks/ledger_rivals.py` at 9272aeb.

| Option | All done in | Idle cores | Memory | Writes held up by a paused node |
|---|---|---|---|---|
| A thread in each node, SQLite's busy back-off | 4.5 to 6.7 s | 2.9 | 192 MB | not run; it holds the same lock |
| The same, queueing on `flock` | 2.4 to 2.8 s | 2.8 | 192 MB | 19 of 30 pauses |
| A tiny writer child for each node | 1.3 to 1.6 s | 2.9 | 2,032 MB | 0 of 30 |
| **One clerk process for the file** | **0.13 to 0.14 s** | **0.00** | 145 MB | 0 of 30 |

The three losers poll every 100 ms to watch, and their hundred threads to a process fight over the GIL, which real
nodes would not. So their idle cost and times are overstated by some part. The order does not depend on that: they sync
once for each write, one after another, while the clerk syncs once for all that arrived together. It also pushes
changes to watchers (9 ms for all 400, against about 200).

The writer child was the first idea, and it does fix the pause. It costs a process a node, and readers still open the
file, and SQLite's documentation has readers take exclusive locks to recover the log and when the last one closes.

The clerk is one more thing that can fail. It holds no state, the first node to miss it starts another, and a write in
flight is reported as unknown. It forks out of its starter's session, so pausing that node's process group spares it.
Pausing the clerk itself stops the ledger, as pausing the disk would.

## An etcd member that may have a bad disk

An early experiment showed a member on an old or empty disk voting an acknowledged write away. An empty disk is plain to
see. An old one is not.

| Rule | Verdict |
|---|---|
| Keep a counter beside the data | Restored along with it. |
| Always leave, wipe and rejoin | Safe, but needs a quorum: after a power cut nobody could start. |
| Rejoin if there is a quorum, else just start | A and B hold a write, C lags, and B forgets. B and C elect C, and the write is gone. |
| The same, but wait until all three are present | Still lost if B and C vote before A does. |
| `--force-new-cluster` on the newest disk | It drops entries past the recorded commit index, and that index is not synced before a write is acknowledged. |
| **Wait for all; start the longest logs, and only a quorum of them** | Chosen. An election then needs every running member's vote, including that of the longest log. |

Those were reasoned, not run. The chosen rule needs each log's last term and index while etcd is stopped. etcd reports
only the commit index, and its database lags the log, so `ledger/wal.py` reads the log's frames. Waiting supervisors
answer on etcd's own peer port, where etcd answers 404 once it runs, so the rule needs no third port and no extra state.
A disk on which etcd fails to start goes to the back of the queue.

The price is that a cluster with no quorum waits for its last member. `--trust-disk` lets an operator decide otherwise.

A soak killed random sets of members under two writers, returned one with an old, empty or good disk, and killed more in
mid-recovery. In 155 rounds on three members and 33 on five (60 old disks, 52 empty), all 24,484 acknowledged writes
kept their revisions on every member. Every member served again within 4.9 s (three) or 7.9 s (five) of the last start.

## Writes are sent once

Reads go to a second member after 0.5 s, and the first answer wins. Hedging swaps looked as safe, since only one copy
can win. But a copy held by a paused member can land much later: after a delete it would create the key again, and a
late delete would erase newer writes. So a write goes only to a member that answered within the last 0.25 s, after a
read to find one if need be, and is never repeated. Three runs of each, from the fault:

| The member in use | A get and a swap succeed after | A watcher has the value after |
|---|---|---|
| Follower, killed | 0.03 to 0.04 s | 0.12 to 0.13 s |
| Follower, paused | 0.52 to 0.53 s | 2.2 s |
| Leader, killed | 1.2 to 1.6 s | 1.2 to 1.6 s |
| Leader, paused | 1.0 to 2.0 s | 2.2 s |

At first a losing read was cancelled. That closes its connection, so an overloaded cluster paid for new TLS handshakes
just when it could least afford them: 1,000 nodes starting together logged 1,483 aborted ones. Losers now run on, and
the next runs logged none. Some return when the machine is so loaded that handshakes pass the 3 s limit.

## Telling a paused member from a quiet key

A paused member's watch stream stays open and silent. With 1,000 idle nodes watching two keys each (one run each):

| Option | Cores in etcd | Cores in the nodes |
|---|---|---|
| A read after 1.5 s of silence, checked four times a second | 1.9 | 1.2 |
| etcd's progress reports, every second (d6a1fde) | 2.6 | 0.45 |
| **One shared read after 2 s of silence, on one timer** | **1.0** | **0.3** |

I expected progress reports to be nearly free. Through the JSON gateway each cost etcd about 1.2 ms, and there is one
for each stream where a read serves the whole node. They also keep coming from a member that has lost its quorum.

## No false alarm from the guard

A guard wrapped round the ledger's interface cannot work: a `get` returns its key's revision, which may rightly be old.
So each ledger hands the guard the whole store's revision. Answers overtake each other, so each is held only to the
highest revision known when its call was sent, and watch events raise that mark without being held to it. The file that
remembers it is never synced, because a lower or damaged value only weakens the check.
