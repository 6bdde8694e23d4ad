# Replicas of a seat

## The problem

A refresh started again whenever one node was dead or slow. To go on instead, a second node must be able to run a seat, and the others must take whichever answer comes first.
That raises two questions. Who sends, without doubling the bytes? And what if the two differ?

## Who sends

A payload goes to every replica of its target, so all of them stay in step. Only a seat's first replica sends unasked.

| Option | Verdict |
|---|---|
| All replicas send | It doubles the bytes, and a payload costs 0.4 ms at each end. Every step would also be a race, which replicas that differ must avoid. |
| A replica tells its twin what it has sent | The note can arrive when the payloads do not, so receivers would still have to ask. |
| **Receivers ask for what is overdue** | One kind of letter does the hedging, and the replay too. It costs a wait of 30% of the step, or 40 ms. |

A payload is overdue when half of its step's others have come. If none has, their senders are probably all waiting for somebody else, so the wait is 2 s, or 0.3 s for one or two senders.
A replica that is asked for something that it already has is evidently ahead, and sends unasked from then on. One that is asked too soon sends only that payload.
So a dead node costs the wait once, and a false alarm does not double the rest of the job.

## Replicas that differ

They can read different windows, their floats can differ, and a keyed sum's reply means nothing to a replica that asked for other keys. We wanted a guard that needs no list of such causes.

**The balance makes it safe.** Each member adds up the digests of what it sends, and takes away those of what it takes. Every `collect` carries these sums to the root, from one replica of each
member. If the total is 0, each of those replicas took exactly what the others sent, so they are one ordinary run. That costs 8 bytes on the tree. A vector of every member's digest would show the same, at 3 kB a payload.

**The past keeps it going.** A payload begins with the digest of all that its two members have exchanged. A member passes over a copy with another past, and asks the other replicas.
It gives up only when all of them have offered another history, so no timer is needed. The past alone would not be safe: two lanes can take different copies from one reducer, and then
both go on with a third member, which sees nothing wrong.

If two replicas that differ each win with some of their targets, no replica can go on, and the job is run again. We did not build an arbiter, which would add a round trip to every step.

## Making replicas agree

The guard is only cheap if replicas hardly ever differ. We replayed seats from recorded payloads, and compared each byte that they sent.

| Replay | What differed | Mend |
|---|---|---|
| With work done ahead, or with the users met in another order | The Tucker3 summary's rows, every round of tallies, and the members' names | Users are numbered by their names' hashes. |
| With BLAS for Nehalem and no vector instructions in numpy, against AVX-512 | Every summary, blocks' energies, and components' least scores | The last two are rounded to 32 bits. A summary's digest is that of its inputs, since its sender makes no use of it. |

We then ran on 400 machines, and three of eight attempts ended because replicas differed. Each node has its own seed for hashes, and the list of relays that a seat had heard
travelled in the order of a set. Our replays had that list in one order, and the simulation runs in one process. The guard held, and no result was wrong. `tests/refresh/test_replay.py`
now replays each member in another process. After the mend, six real nodes ran two replicas of every seat, and none of the 1,038 payloads that both made differed.

A fault trial with two replicas of every seat then showed one more cause. Seats sent the size of their history of names, which depends on the checkpoints that each node has made.
They now send only whether it is too large to be read whole, from the fourth round of a chain on. Replicas can still differ on that, if a history of tens of thousands of aliases is near the limit.

The prototype had found no difference, since it had no cache and one processor. We had assumed that only reducers' floats matter, but each lane compresses its own summary.
Rounding summaries instead would have moved the components by 1e-7, and so away from the central run's.

## The check

`tests/refresh/test_replicas.py` runs the real mail and the real analysis on virtual time. Replicas are killed, paused and cut off at each step, also between two letters of one step, and letters
are repeated and reordered. We ran every fault at every step for a program that uses each operation, and 400 seeds with eight faults at once. The real analysis gets one fault, drawn by lot,
at each step. Replicas that are made to differ in their keys, their answers, their floats or their messages gave the result of one of them, or none.
