# Erasing a person

## The problem

An operator must be able to remove one person on request. But a seal never changed, a version never changed, and every cache
and all of repair relied on that. A search of a test cluster's files for one bot's name found it in batches and their log,
sealed windows, aliases, results and the memory that they pass on, a kept case, and the ledger. The ledger was the surprise.
It holds no message, but it has the name as soon as an analyst looks it up, allowlists it, or rules on its group.

## Options

Only the last was built. The others were ruled out by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Hide the person in every answer, and let their records expire | They stay on disk for a day, in results for a week, and in cases for good. |
| Encrypt each person's records, and delete the key | It costs every message on the way in and in every refresh. Two million keys need a store that can itself forget. |
| Rewrite the windows, and analyse every range again | A day has 96 ranges, each as costly as a refresh. Other groups' scores would move. Six of the seven days of results have no messages left. |
| Rewrite the windows, and amend the versions | Chosen. |

## What it costs

`python -m benchmarks.erasing` has 4 nodes, 12 lanes and an hour of 60,000 users, which is 5.5 million messages and 852 MB with
its copies. It erases three members of the largest group in turn, on an idle cluster with the SQLite ledger.

| Cores | First erasure, s | Second, s | Third, s | Core-seconds for each | MB rewritten for each |
|---|---|---|---|---|---|
| 4 | 1.7 | 1.4 | 1.5 | 5.3 to 5.9 | 11.8 |
| 2 | 4.7 | 2.6 | 2.7 | 5.0 to 8.9 | 11.8 |

Each row is one run. The person's lane had about 460,000 messages. One of Lanternet's lanes has 11 million in a day, so I
expect a couple of core-minutes for each lane that the person is in. That was not measured, and nor was the effect on a
refresh's lag. A node that is down adds the 5 s that it takes to be marked away.

For as long as an erasure's records could be sent again, each batch is checked on its way to the disk, and again when it is sealed.

| Records | No erasure, µs | One, µs | A thousand, µs |
|---|---|---|---|
| 30 | 0.1 | 21 | 22 |
| 20,000, about a window of Lanternet | 0.1 | 1,600 | 3,000 |

## Choices

- **The ledger keeps hashes, and the steps are in the calendar.** Another node must be able to finish the work, so it needs to
  know whom to erase. A name would stay in etcd's log. Every node already follows the calendar, and a node that has seen a slot
  closed has seen every erasure from before, so sealing needs no new round trip.
- **Old objects stay until the end.** Repair drops any object that its entry does not list, and it reads entries from memory.
  Left alone, it would have deleted the new objects on one node and the old ones on another. I considered listing the coming
  digests in the entry first. That lets repair go on, but a reader with an old seal would find its window missing.
- **A shared name is refused, not guessed.** `guest7` is many people. The erasure takes stretches of time for such names, by
  the same rules that results use. A test holds it to the counting on 600 random tangles of aliases: the person goes whole,
  and nobody else's messages move.
- **A repeated request must not find somebody else.** Clients repeat calls. With the aliases gone, a name could lead to its
  earlier holder, or to someone who shows it as a nick. So a request is first compared with the erasures that are still kept.
- **A version keeps its counts.** Exact new counts need the person's messages for each version before the windows change, and
  versions are still being published meanwhile. The version says how many records its windows lost, and `verify` allows that
  many. Its fit is not compared: taking 24 of 463,651 messages out moved it by 0.00097 of itself, ten times the tolerance.
- **Later messages are taken.** A ban would need the hash for good, and would silence the name's next holder.
- **A paused node reads the calendar before it renews its lease on the tokens.** It can be passed over only after 5 s of
  silence, and by then that lease has lapsed. So it cannot answer a client from its old caches when it wakes.

## Objects that come late

A node clears its disk once after each erasure. A copy that reached it after that stayed until repair next dropped it. This could be a slow node's third copy,
or the result of a lead that had been replaced and had stood still.

| Rule | What it leaves open |
|---|---|
| Refuse what was sent before the erasure began | A node that has not yet heard of the erasure, or a lead that began before it, can send the name during it. |
| Refuse what was sent before its end | A sender that stood still hears of the end, and then sends what it made before. A write that began in time can also end after the clearing. |
| Refuse what was *made* before its end, and clear the disk only after the writes that had begun | Chosen. Repair's fetches go by the same rule. |

A lead that began in the erasure's last step has a sound result, and refusing it would repeat the refresh. So a lead that sees a new step reads the head
once. If it still leads, its result counts as made at that step. A refresh that no erasure touched makes no further call.

The cost is that a sound object is refused if the erasure ends between its making and its arrival. Its maker then tries again, as after any failed write.

## What failed

- **etcd's write-ahead log cannot be emptied.** Compacting and defragmenting cleared its database, but all three logs kept the
  name. I expected a restart to help, since a member rejoins with an empty disk. It was sent the old writes again, and two
  members then had the name in their databases too. After 15,500 more writes, the same restarts left it in no file. The
  erasure does not do this by itself, because each restart leaves the ledger one failure from stopping.
- **A word that an analyst looked up stays in the audit log.** The first test searched for the person's marker word, and then
  found its own search. Masking every word that the person ever wrote would empty the log.
- **Masking events before reading the audit log's parts** widened a race between two packers, which then packed the same
  events twice. An existing test caught it.
