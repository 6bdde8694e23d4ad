# Simulating the protocol

## The problem

Saving, sealing, repair and leading were written in one go, and passed 83 end-to-end tests. An early model's search
covers one window, with no repair, crew change or retention, and it searches a model and not the code. A fault run on
real processes takes seconds for each fault and never repeats. The races that lose data need three or four rare things
in the right order.

## Options

| Option | Outcome |
|---|---|
| Rewrite the roles as state machines with no I/O, and step them | Not built. Every role would change, and the shell that is left out is where cancellation bugs live. |
| **Run the coroutines unchanged on a virtual-time loop** | Kept. The loop is about 130 lines. A seed is about 49,000 callbacks and 67 simulated seconds, and takes about 0.45 s. |
| Search a model completely | Kept for the epoch rule only. The first model did not finish. Dropping the steps that can only help, and allowing two restarts, left 555,034 states. |
| Script each race by hand | Kept as well. Seeds reach some races once in a thousand, and which seeds do so changes with every edit. |

Each callback carries its process in a context variable. A pause holds that process's callbacks, and a crash cancels
its tasks and cuts its ports. The garbage collector is off during a seed, so that no finalizer runs at a moment that
the seed did not choose. A test replays seeds under two hash orders, and compares their stories line by line.

"One fault never makes a window missing" needs a meaning for one. A round of faults has one of three shapes: anything,
any number of times, to one node; anything to any nodes, but bad disks on only one; or each node in turn, with a lost
disk allowed as soon as the last has recovered. A missing window is a violation unless two things have failed since
the cluster was last whole. The one exception is a query with `allow_missing`, asked of a node whose own links have
failed: it cannot tell that from everybody else being dead. At first any query of any faulty node was excused. That hid
a cut-off node answering an ordinary query without the late records that it could not reach; it now answers 503.

## Bugs found

"Reading" means that review found it, and a script in `tests/simulation/test_races.py` then failed on the old code.

| Bug | Harm | Found by | Fix |
|---|---|---|---|
| A member caught up from its own intact disk, and its file was then set aside as damaged. It vouched for nothing at all, because the disk counts only batches written since the start. | Acknowledged records lost | Reading | It remembers the batches that it caught up with. |
| A name moved to another address and back while its first process slept. That process vouched for a window that the other had served. | Acknowledged records lost | Reading | The roster counts arrivals. |
| A window still unsealed when the floor passed it was dropped, though aliases outlive messages. | Aliases lost; a gap in every later result | Seeds | Such a window is kept and sealed until its aliases expire. |
| An alias gap below the floor was never seen to recover. | No reissue | Reading, with the last | Recovery looks for the alias object alone. |
| In a ledger outage, other nodes' refusals looked like a dead crew. | One fault made a window missing | Reading | The ledger's failure outranks the others, and it must answer before the last try. |
| A lead that could be called but could not call out saw every window as missing, and published that once it recovered. | One fault made a window missing | Reading | A lead that was alone at any time in the job publishes no gap. |
| Objects were checked only at start-up and when read. | Silent drift to two copies, or fewer | Seeds | A rolling audit. |
| A stand-in holder that lost its disk stayed listed for ever. | Results named a holder with no copy | Seeds | The crew strikes off a holder that says it has nothing. |
| A lead that had just left the roster looked up its own seat. | The process crashed as it was leaving | Seeds | The ring starts from the first seat. |
| Only a draining node could take itself off the roster. | A dead machine could never be removed | Review; a script and seeds cover the fix | The next node does it, after reading every lane's holders. |

Four more were fixed from review alone, and never reproduced:

- A leaving node could confirm a copy between finding itself empty and leaving.
- A member that had dropped an expired, unsealed window would vouch for it to a sealer with an old page.
- A node with an old page could strike a newly added holder off as gone.
- `latest` answered "nothing published" if its version expired between two ledger reads.

The first 800 seeds gave 31 violations, all in convergence, and all that I looked at were the two repair bugs.

## The bad variants

At commit e1bb08d, where the real code passes seeds 0 to 9999. Each variant is also caught by a script, every time.

| Variant | Seeds that catch it, of 1,000 |
|---|---|
| `catch-up-without-epoch` | 2 |
| `vouch-once-closed` | 34 |
| `store-in-place` | 31 |
| `fenced-member-confirms` | 16 |
| `acknowledge-before-sync` | 1,000 |

Two needed restating, because the protocol is not quite the prototype's.

- **Vouching after a catch-up** is now the real rule, made safe by epochs. The variant lets confirmations from any
  epochs count together.
- **A fenced member confirming what it holds** is harmless if "holds" means its batches: two members' batches are in
  any seal. It loses data once a rival sealer's object counts as held, so the variant looks there too.

For a while the check that two nodes had synced an acknowledged record skipped windows that were already sealed. The real
code never needed that. With the check whole again, 119 seeds of 1,000 catch `fenced-member-confirms`.

## Wrong guesses

- I expected seeds to find what review had. They found neither loss in 800 seeds: each needs a bad disk, a member that
  missed the batch, and the only good copy out of reach at the seal. Hence the scripts, and a fault that makes a crew
  lopsided on purpose.
- The catch-up without epochs survived 600 seeds even so. The race needs a member that has not got the batch yet and
  another that never gets it. Routing picks the owner from the crew, and an owner's call to itself is never late or
  lost, so it takes an owner outside the crew, or a replaced process that lives on. The protocol allows both. Clients
  in the simulator now also use any node as owner, and seeds catch the variant.
- My first script for the cut-off lead passed on the old code. A lead that is wholly cut off is replaced within seconds.
  The bug needs stand-ins that still hear it.
- The first 10,000 seeds gave one violation, and it was the simulator's. It took a process whose name had moved away
  and back as recovered, a moment before that process stopped, and then failed a second node. It now waits until every
  node has the newest roster and is still listed in it. The checks did not change.
- Seed 22138 found a fault in the system. A lead outside a lane's crew lost every fetch for 9 s while its probes were
  answered, so it had company, and published a window with three good copies as missing. The first fix asked who holds
  the window, but over the same links that had failed. A scripted race showed that whole links are enough: on 40 nodes,
  a lead cut off from only one crew published its window as missing. A reader now asks a mate that answers its probes to
  read the window, and lists it as missing only if that mate says it cannot.

## What is left

The workers' plan and sums are replaced by one node reading every lane. The links, the disk and the ledger are models,
so their own code is tested apart. Clusters have at most nine nodes, and only 20 seeds route over a grid of several rows.

## Runs for release 0.2.0

| Seeds | Violations | Faults | Acknowledged records | Results | Reissues | With missing windows | Failed, then made again | Outages |
|---|---|---|---|---|---|---|---|---|
| 910000 to 911999 | 0 | 31,269 | 341,645 | 61,355 | 22,267 | 348 | 19 | 555 |
| 1010000 to 1010099 | 0 | 1,595 | 78,045 | 3,939 | 1,813 | 61 | 5 | 33 |

Each variant is a known way to lose data, patched in from the tests:

| Variant | Seeds that catch it |
|---|---|
| `catch-up-without-epoch` | 2 of 1,000, at 8d3b3d6 |
| `vouch-once-closed` | 45 of 1,000, at 8d3b3d6 |
| `store-in-place` | 54 of 1,000, at 8d3b3d6 |
| `fenced-member-confirms` | 123 of 1,000, at 8d3b3d6 |
| `acknowledge-before-sync` | 1,000 of 1,000, at 8d3b3d6 |
| `reissue-only-the-published` | 91 of 100 |
| `expire-on-time` | 45 of 100 |
| `query-only-the-closed` | 53 of 100 |
| `publish-the-draft` | Only its scripted race was run |
