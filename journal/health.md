# A cluster that stalls must say so

## The problem

Status judged the nodes, and nothing else. All of them could be up while etcd refused every write, slots stayed open, or no
relay had been heard for hours, and the summary still said "nothing is missing". `demo` and `analyze` waited for ever.

## Seeing a full ledger

| Option | Why not |
|---|---|
| Each node reports its last failed write | It goes stale: a node that writes seldom stays "failing" after the cure, and an idle cluster shows nothing |
| Read etcd's alarms | A second kind of call for one of the two ledgers |
| A real write for each status call | Every open console would add revisions, which is what fills etcd |
| **A swap that cannot win** | Chosen. etcd checks its quota before the comparison, so a full one refuses it and a sound one writes nothing |

Silent relays and unclosed slots need no new state either. A slot is opened by its first record, so the calendar already
says when a relay was last heard, and it survives a restart, which the nodes' counters do not.

## Recovering

A restart does not clear NOSPACE, since the alarm is in the replicated log. Each member's supervisor now compacts,
defragments and clears its own alarm. Two things were not obvious:

- A member that rejoins gets a new identity, and its old identity's alarm would stay for good. So a supervisor also clears
  the alarms of members that are no longer listed.
- If live data fills the quota, compacting frees nothing, and expiry cannot help, because raising the floor is a write. The
  member then starts again with twice the quota. With a quota of 4 MiB, the tests fill it both ways and lose nothing.

The quota is 8 GiB, up from etcd's own 2. Two days of seals from 1,000 lanes are about 1.2 million entries of 300 bytes.

## The lowest versions

msgspec 0.19.0 hung the refresh and scipy 1.13.0 gave a wrong fit, so their bounds rose, and CI runs the demo at the bounds.
Its first run found a third: the groups were right, but the fit differed from the central run's by 3.9e-3. I suspected scipy.

| numpy | scipy | The fit differs by |
|---|---|---|
| 2.1.0 | 1.14.1 | 3.9e-3 |
| 2.1.0 | 1.15.3 | 3.9e-3 |
| 2.1.3 | 1.14.1 | 2.0e-8 |
| 2.2.6 | 1.14.1 | 4.7e-8 |

The bound is now 2.1.3. I did not find which of numpy's functions it was.

## A dead member, a dead relay and a failing webhook

Status still said "Healthy" through each of these.

- **An etcd member** is asked for a read that needs a quorum, at most every 5 s from each node. etcd's list of members would
  not do, since it lists the dead too.
- **A relay** could be judged from results, which list the relays heard in each slot. But that is up to 15 minutes late.
  Each node now notes when it last heard each relay, and status takes the newest. The notes are joined at each hop, or 400
  nodes would each report 400 relays. A fixed two minutes would flag a small relay every night, and its longest pause may
  have been a failure. So its patience is three times its second longest pause of the day.
- **A webhook** stopped at its first failure, so one group that the receiver refused blocked all later ones. Owed calls now
  wait in a list, and those with the fewest tries go first.

One line that was too old used to make the cluster unhealthy for five minutes. It now takes ten from one relay. That number
is a guess: a relay with a wrong clock passes it at once, and edits of old messages seldom do.

## A node that hangs

A loop around a task that had already ended never yielded, and a few mistyped tokens were enough to enter it. The process
lived on, so `shoal host` did nothing. `faulthandler`'s own timer would have been the shortest watchdog, but it fires when a
paused machine resumes. So the node writes to a pipe, and the host counts its own looks at it, which stop when it is paused.
