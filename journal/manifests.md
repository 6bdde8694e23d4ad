# Manifests and packs: keeping a month of windows

## The problem

Each window was a ledger entry for two retentions, and two or three files on each of its crew. With 30 days, a node remembered 104,000 seals and kept 160,000 files.
Every pass of repair went through them all, which paused its event loop for 3.1 s, so that its peers called it down. The ledger of 1,000 lanes would have had 35 million entries, or 11 GB.

## What the ledger keeps

| Option | Outcome |
|---|---|
| An entry for each manifest | Reasoned. Merging hours into a day would be many writes. A held-up write could bring back an hour after its day had been rewritten by an erasure. |
| One list of manifests for each lane | Chosen. A fold, a merge and an erasure are each one compare-and-swap, and the key is never deleted. |

`benchmarks/ledger.py etcd --nodes 1000 --days 30` writes that state to three real members, with two and a half hours of unfolded seals and 20,160 versions. It has
102,320 entries, and the database takes 76 MB. A day's manifest has 42 kB, and takes 2.3 ms to open.

## One seal for a window

Deleting a folded window's key lets a paused sealer write it again. The crew has dropped its batches by then, so that seal is empty. The simulator's variant `trust-a-free-key` shows it.

| Option | Outcome |
|---|---|
| Fold only windows so old that no sealer can still be at work | Rejected. No other invariant rests on a time limit. |
| The list prevails, and every reader and writer checks it afterwards | Kept. But by itself it put one more read after each seal. |
| Write a seal only if the list is unchanged | Added, which takes that read away. It cannot stand alone, since a sealer that was paused below level 5 writes with no condition. |

At first every status and every pass of repair also read where each lane's list stops. In the trial that has five nodes on one core, that and the scans for seals were 60% of the ledger's reads.
They now accept a list that is ten seconds old. What that gained was not measured.

## Where the objects go

| Option | Outcome |
|---|---|
| A merged object that the ledger names | Reasoned. Each quarter hour of expiry would need a new object on three nodes and a write to the ledger, and a full disk could expire nothing. |
| A table in SQLite | Reasoned. Deleted text stays in free pages and the log unless more is done, and one damaged file would cost the whole disk. |
| Packs that each node makes for itself | Chosen. Folding sends only the manifest, digests stay as results cite them, and expiry is a truncation. |

A node must still find an object by its digest alone. Dictionaries like those for single files took 43 MB for 155,000 objects, which is a third of a node's memory. Two sorted arrays take 12 bytes for each, or 1.9 MB.

The cost is a larger unit of loss. Damage to a pack's table costs that copy of the whole pack, and a manifest that is lost on all three disks takes a lane's day with it.
On a cluster of one node, that is a day where it used to be a window.

## Repair

Every kind of entry has rising serials. So repair reads new serials, those whose files have changed, and one slice in rotation. A manifest is opened only when its digest, its files or its share of the floors has changed.
With 34,560 windows on one node, the longest pause is now 0.02 s, where it was 0.8 s.

An emptied node asks for 8 MiB of objects at a time, and writes each answer as a pack. In one run of `benchmarks/repair.py` on a busy machine, 286 MB took 0.70 s from the arrival of the first manifest.
`tar` through a socket took 0.78 s. Neither used TLS. Results are still fetched one by one.

Two guesses were wrong.

- Mending one slice after another made fetches wait for the ledger's list of holders, which a test of slow ledgers caught. All fetches now come first.
- An erasure used the same serials to find old objects. But a node looks for new cases only every 30 s, so a case that had just been kept stayed on its disk. An erasure now goes by the files.

## With a whole month

A replay of 60 days, with 5,760 versions, left 6,800 to 8,900 files on a node, nearly all of them results. Idle CPU and pauses were those of one day. An emptied node took 26 and 28 s to be healthy, against 2 s for a
plain, synced copy. That misses half the speed of a copy by far. We did not profile it. Results are still fetched, synced and listed one at a time, so packing them too is the next thing to try.
