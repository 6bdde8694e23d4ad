# Reading hundreds of lanes from a distant ledger

## The problem

Seals are keyed by lane and then by slot, so one period is 400 short ranges on 400 lanes. The review read them 32 at a time,
and a listing all at once. A node allows three calls to a member, and the 3 s time-out ran while a call waited for its turn.
At 120 ms a round trip, 400 calls need 16 s. So listings got 503, and each lead gave up its review and the next began again
from the start. With 12 nodes, 400 lanes and a proxy that adds 120 ms, no reissue came in six periods.

## Options

| Option | Cost for one period of 400 lanes | Why not |
|---|---|---|
| One scan over all lanes, filtered on the node | Every retained seal: about 460,000 with the defaults | It is what `GET /v1/seals` did. It grows with `--retain`. |
| Key seals by slot first | 1 call | A stored format changes, and each node's read of its own lanes becomes the slow one. |
| A new call that takes many ranges | 4 calls | Every caller has to change, and the next one forgets. |
| **Share a transaction among the reads that wait together** | 4 calls | Chosen. etcd takes 128 ranges in a read-only transaction, which skips the log and is linearizable. |

Nested transactions would hold 4,096 ranges, but etcd sends those through its log. Callers now only have to ask together.
Four that read lane by lane in a loop were changed to do so. Equal reads in one batch are sent once, and a page of 5,000
entries is divided among the batch's ranges.

etcd checks its quota before any transaction, even one that only reads or deletes. So when it is full, a batch falls back to
plain calls.

## Time-outs

A call's 3 s now start when its batch is taken up. Counting no queue time at all would be wrong too: with etcd down, 400
queued writes would fail three at a time, over 400 s. So whenever a batch fails, the calls that have waited 3 s without any
answer from etcd fail with it. It needs no timers, and a call to a dead ledger fails within about 6 s.

## The review

It now stores the head after each 20,000 windows, so any lead goes on where the last stopped. A second mark, `rechecked`,
takes the same steps once through what an earlier release had reviewed. It queues the ranges that have no version, or whose
newest version did not read a late record. That gave versions to the 4,192 messages that 0.1.0 had skipped in one trial.

| With 400 lanes and etcd 120 ms away; one run each | Before | After |
|---|---|---|
| Listings that failed, of 5 | 5 | 0 |
| A listing's time, s | | 2.4 to 2.8 |
| The same with no delay, s | 2.5 | 2.5 |
| Refreshes before the reissue came | It never came | 1 |

Sealing still costs one write for each window. Each is made by that window's owner, so no one node makes them all.
