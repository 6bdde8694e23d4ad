# A slow link to etcd's leader stopped the results

**Found by** the trial `slow-lossy-link`, which delays what one host sends by 200 ms and drops 2% of it. It usually passed, but once no result came for two minutes.

**Wrong guess.** We suspected the newest work on the refresh: early passes, residents and the quicker judging of silence. None was at fault.

**Cause.** The slow host also runs one of the three etcd members, and the first election decides by chance whether that is the leader. Raft keeps a leader for as long as it is heard.
With the leadership moved there beforehand, two of three trials timed out, and the third had a refresh of 125 s. Every node's calls to the ledger took about a second, and not 10 ms.
A node has three writes under way at most, so with 2 s windows a dozen queued, and each took up to 5 s.

There was a second cause. The late results made the slow node shed work or take backlog, and [a loaded node took no readings](loaded-node-set-itself-aside.md) of its link.
So it kept its seat, which kept the results late. It took up to 57 s to step aside, and 12 s when it was not loaded.

| Option | Outcome |
|---|---|
| Let the writes that wait share a transaction | Not built. It would shorten the queue, but every step of every node would still wait for the slow link. |
| A node that sets itself aside moves the leadership off its host | Not built. Large clusters give etcd hosts of its own, and it would wait for the node to notice. |
| The leader resigns when its quorum is far | Not built. Across regions every quorum is far, so the role would go round. |
| **A follower asks for the leadership if its own quorum is much nearer** | Built, in each member's supervisor. The hand-over came 10 s after the fault. By itself it gave longest refreshes of 20 and 38 s. It costs one read every 2 s. |
| **A loaded node takes readings if the kernel finds all its mates far** | Built. TCP's round trip does not grow when processes are busy. That alone failed in a new cluster, whose loaded peers had no figures to compare with, so every node takes its first ten. |

A node that had returned was also set aside again, 15 to 20 s later, for the late probes that it had kept from the fault. It now forgets its readings when it returns.

`tests/ledger/test_leadership.py` and `tests/node/test_self_check.py` show these on a simulated clock. [A slow disk or processor](etcd-leader-on-a-slow-machine.md) was mended later.
