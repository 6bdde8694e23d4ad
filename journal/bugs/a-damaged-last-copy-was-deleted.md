# A damaged last copy was deleted

**Found by** a model that listed every place that deletes a file. A file that failed its digest was unlinked at once, even if no other node
had the object. One wrong read, as from a bad cable, could so destroy a sound file on a cluster of one node.

**Cause.** Removing the file was how repair was told to fetch another.

**Fix.** The file is renamed into `damaged/`, also when packing meets the damage. `windows/store/last_resort.py` keeps it while the ledger names an
object in it that the node lacks, and takes back whatever reads sound. An erasure deletes all such files, since nobody can tell whose text they have.
A pack goes when its first sound member expires, since it cannot be cut short by a table that may be wrong.

Giving their records to `shoal salvage` was not built. A record has no checksum of its own, so a flipped bit could put a line under another name.

**Tests.** The first two in `tests/cluster/test_last_copies.py`.
