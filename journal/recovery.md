# Going on from one etcd member

## The problem

With two of three zones' disks gone, the third had every sealed message and a ledger, and the cluster never started again. A restore lost everything since its backup. By hand,
etcd's `--force-new-cluster` brought saving back in 14 s, but nothing kept that safe. Two smaller faults showed in the same runs. Windows that could never be sealed were fetched
every 2 s until they expired, at up to 583 MB in 30 idle seconds. And without the ledger, even status got 503.

## Fencing the old zones

The old hosts have the same addresses and certificates as the rebuilt ones, and two of them are a quorum.

| Option | Why not |
|---|---|
| `--force-new-cluster` in place | It keeps the cluster's id. A node that lists all three members cannot tell the two ledgers apart, and the old members' supervisors would wipe their disks to rejoin. An interruption leaves a changed log. |
| New certificates, as a restore gives | Every surviving host needs a new folder, in an emergency. Only the operator's folder has the authority's key. |
| Adding 2^40 to every revision, so that the guard refuses the old ledger | It needs translating in six places, and still needs to know which ledger answered. |
| A new etcd cluster with a numbered record in it | Chosen. etcd fences the members by its own cluster id. The gateway reads the record once for each id that it meets, and adds one comparison to each transaction. |

A running node cannot unlearn a later calendar or a seal, so it executes itself again. That works under any supervisor.

## What the survivor's ledger cannot prove

My first plan was to seal an open window if two of its crew had survived. That is wrong. A lost write may have sealed the window, after which its members dropped their batches and still
vouch for it, so the new seal would be empty. A lost write may also have opened a slot with another crew. So no window is sealed that lacks a seal, up to the last slot that the old cluster could have opened.
The objects of the lost seals would have been neither read nor erased. They are turned back into batches, so salvage, erasure and expiry need no new case.

The survivors could tell when they last heard the ledger, but the old cluster may have gone on without them. So only the operator can shorten that stretch, with `--lost-at`.

## What the trial found

- With two nodes of one zone left, records were saved and no slot ever closed. A zone counts as one clock, and one clock's leap is not believed for ten minutes. The recovery's own time now counts as seen.
- Version numbers jumped, and yet `latest` went back from 2 to 1 until the next refresh. It is now refused until the newest range has been published again, which the recovery queues.

Reading the code found a third. An encrypted value carries its own revision after an erasure, and the new ledger counts from 1, so a watch on it would have missed every later write.

## What a second tester found

The survivor's disk has acted on writes that its ledger lacks. Windows were allowed for, but three other things were not.

- **A merge of manifests.** The ledger listed a day's hours, and the nodes had deleted those for the day's manifest. On three real hosts, 82 of 240 sealed messages could not be read afterwards, and repair then deleted the day's manifest too.
  Adopting it would change the ledger by what one disk says. But a manifest is made only from its seals, so a node now makes the hours again from the day and checks their digests. That alone would have lost data, since the
  hours' objects had been merged into one pack, which the first hour's repair cuts down to its own. So those get files of their own first. All 240 are now read, even with the other two disks blank.
- **Cases of lost verdicts.** No entry named them, so an erasure ended with the person still in them on every node. A recovery now notes the last serial of each kind of object, and a node drops any later one as it rejoins.
- **A backup with lost decisions** was replaced by the next update, if no version lay between. The update is now refused.

## Windows that cannot be sealed

| Option | Outcome |
|---|---|
| Write a seal that says "lost" when an admin salvages | It is final, which is wrong for nodes that were only away, and the batches would be dropped or need a second home. |
| Keep the remains as a seal's parts | Every reader of parts would have to know that they may be short. |
| Mark the slots in the calendar, and let the sealer answer with a lost seal that is stored nowhere | Chosen. Readers already handle such seals, from restores. The window can still be sealed if its nodes return. |

That last freedom let a seal from before an erasure land after the erasure had passed over the window. The seal's write is now conditional on the calendar in that case.
A retry asks for the crew's word with no batches, and rests until a node comes or goes.

## Measurements

Each is one run on three cores of a busy machine, with TLS hosts on loopback. Nothing was measured on real machines, or with a large ledger.

| Scene | Before | After |
|---|---|---|
| Six nodes at 100 messages a second lose two zones, which are rebuilt | No answer in 226 s | Saving, the verdict and all 4,080 sealed messages were back 16 s after the hosts started. |
| Three nodes with 24 windows that cannot be sealed, in 30 idle seconds | 33 to 583 MB received | 0.8 MB |

## What is left

An erasure destroys the key to the ledger's older values on every node. If the survivor's member alone missed a whole erasure, its verdicts cannot be read, and its seals name objects that were rewritten.
Making an erasure wait for every member would let one dead member block it. So the command only warns of that case.
