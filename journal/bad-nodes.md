# A node that is bad but not dead, and a link that fails by itself

## The problem

On 100 machines, one node whose packets were delayed by 200 ms, with 2% lost, took the lag from 10 s to 40. The lead's
[polling for stalls](slow-workers.md) could not see a link, began only with the refresh, and never replaced the lead.
On 1,000 machines, healthy links [fell silent](thousand-machines.md) for a few seconds, and each ended an attempt.

## Who judges

| Option | Outcome |
|---|---|
| The lead polls every node during a refresh | Removed at a66006f. It costs a restart each period, and a call to every node each second. |
| Peers accuse a node | Not built. A bad node finds every peer slow, so accusations need a quorum, and a place to count them. |
| **A node lists itself** | Built. It can condemn nobody else. One too ill to reach the ledger is soon silent, and marked away. |

Marking it `away` would have needed no new list. But crews skip such a node, which puts two copies in one zone and moves
its lanes' whole past. A slow node is a good third copy, since saving and sealing wait for two. So it is only asked last.

## What it measures

| Sign | Why this one |
|---|---|
| The round trip to its nearest peer | A mean or a median takes a region for an illness: 180 ms is normal and 200 is the fault. But a node in a region is near to somebody, and that needs no zones. Load cannot lengthen the least of ten. |
| TCP's count of resent packets | I began with late probes alone. At one a second, 2% of loss is one event a minute. The kernel has counted every packet already. |
| Late probes and late timers | For stalls, and for systems that give no TCP counts. |
| Its share of a core while it spins for 80 ms | A node that is nearly idle is woken on time beside busy programs, and never meets its quota. A share does not depend on the machine's speed. |

Each is compared with what peers say of themselves. A node with a low share asks three peers to spin at the same moment,
five times over. It spins about once a minute, and 10 to 15 s before a period ends: by arithmetic, 0.002 core.

## Wrong guesses

- Loss was reported to peers only once it had lasted. When a whole cluster became lossy, the first node to pass that
  mark compared itself with zeros, and stepped aside. Peers now get the plain figure.
- Asking peers to spin whenever a share was low would have cost 0.04 core a node on a machine that is starved all over.
  They are asked only if their last shares were good.
- A starved node came back while it was still starved, because its peers had become busy. Every comparison is now
  stricter for a node that is set aside.
- The limit was 40% of a core, which three busy programs should pass. On 100 machines they did not, and the lag was 7.85 s
  for 5.7. Linux shares a core between sessions first: here the same three left 0.25 from the node's session, and 0.50
  from their own. I take that for the cause. The limit is now 60%. On 48 machines, two nodes that were left 0.2 and 0.3 of
  a core were both set aside within 35 s, before the period ended. That refresh still took 8.4 s for 6.1, and I do not know why.
- Healthy nodes stepped aside for stalls: 3 of 48 while relays sent their past. One stall counts as both a late timer and a
  late probe, so four bad seconds in a row were enough. Lateness must now recur in four spells of five probes. In the next
  eleven minutes, without that load, one node stepped aside unprovoked. It had 0.2 of a core, and resent 1% of its packets.
  The rule has not been run under that load.

## A link that fails

| Option | Outcome |
|---|---|
| Wait longer | A paused node would cost as much more. |
| Number the frames, and resume on a new connection | Not built. It waits for the same path to clear, and still cannot tell a link from a node. |
| **Ask a third node, and send the payloads through it** | Built. It tells the two apart within the same 2 s, so a paused node is given up no later. |

A note is kept until a ping vouches for it. The call that brought a seat its plan cannot take another route, so it is
*patient*: it outwaits silence for 8 s while others hear the node. A reset of that one link still ends the attempt.

I had missed the stand-ins. One behind the silent link could not ask the lead whether it was at work, and took over.
That refresh took 6.4 s with resending, and 6.5 without. Their question is now patient too.

## Figures

`python -m benchmarks.stragglers --nodes 7 --users 10000 --feeders 1 --fault F`: hosts with TLS and etcd, and real frames
delayed or dropped. "Off" is the same code with both remedies disabled, run at the same moment. One run of each, and
every refresh is shown. The 32-core machine had a load of 80 to 150, so lag with no fault was anywhere from 3 to 6 s.
Trust the first row and the attempts, and no small difference.

| Fault | Set aside after, s | Lag when off, s | Lag when on, s |
|---|---|---|---|
| 200 ms, and 2% lost | 12 | 9.1, 9.8, 6.9 | 4.6, 6.0, 3.1 |
| 5% lost | 28 | 5.3, 4.4, 3.4 | 5.5, 4.4, 3.3 |
| Three busy programs on its core | 41, as its peers were starved too | 4.1, 5.9, 4.9 | 4.0, 4.8, 4.3 |
| Two links silent for 2.8 s as each refresh starts | Never, rightly | 5.2, 5.6, 6.5; each restarted | 5.2, 6.4, 4.5; the second taken over |
| The same with patient stand-ins, run later | | | 6.3, 7.5, 5.3, 4.6; none restarted |

Seven nodes send few packets and do little work, so only delay costs them much. For the same reason a restart is as cheap
as a detour here. The detour is for large clusters, where an attempt is long and several links fail at once.

A node paused or killed at the period's end gave lags of 4.0 and 3.4 s, and a paused lead 5.7
(`benchmarks.refresh --nodes 7 --users 10000 --relays 20 --window 15 --horizon 30`, once).

## What this does not cure

A slow disk and [a slow processor](bugs/slow-processor-went-unnoticed.md) are noticed now. Relays that send to the slow node wait for its link. A lone
far node with no zone of its own is taken for slow. A stall that begins during a refresh now outlasts it.
