# The hashes of erased names, under a key

## The problem

An erasure kept the XXH3 hashes of a person's names, in the ledger and in every `withdrawn`. With a list of the network's users, anybody who could read either had the names.
A search of the files for the decimal hash showed it.

## Options

They were weighed by reasoning, and only the last was built.

| Option | Against it |
|---|---|
| Replace each hash by a one-way keyed hash | A restore has only the hashes, and must find the person's lane, windows and versions by them. Those indexes go by the plain hash. With the key, a one-way hash yields to the same list of users. |
| Encrypt with the ledger's key | Each erasure moves that key on, and a restore makes a new one. An older backup could not open a later erasure. |
| A key in each node's configuration | An upgrade cannot put one there. |
| A key of its own beside each `withdrawn` | Whoever can read the one can read the other. |
| **One lasting key, as a private value of the ledger** | Chosen. |

The entry is encrypted whole, so no field can be forgotten. Its time and two keyed hashes stay in the open, which lets commands merge records without the key. The ledger's files have
the key only under the ledger's own, which is on the nodes' disks. Every backup has it, because a restore must work from a backup alone. For the same reason, whoever
has a whole backup can test a guess, and no design can prevent that.

The hashes of freed names and of late names are not needed by a later restore, so they simply became private values.

## What it costs

A node with an empty disk needs a peer's key before it knows who has been erased, and it must touch no record until then. So it starts in two steps, and in the first it answers only calls
about keys. Without that step, nodes that had all lost the key would wait for each other for ever. If every disk loses the key, erased people's records are no longer refused.

The first try stopped the watch on the links between those steps. That closed the links for good, and no save could be confirmed afterwards.

## Earlier hashes

Finishing an upgrade seals the ledger's entries and has its files written anew. The command also replaces the records in the operator's folder and in its backups.
Those backups lack the key, so an upgraded cluster writes it beside the records. That protects `withdrawn` only when it is read by itself. The other choice was a
restore that stops in a disaster. The ledger's entries inside an old backup are never changed, so the manual asks for an update.
