# One full disk held up every erasure

**Found by** two models, which tested erasure and disks. The command never returned, the next erasure never began, and status said nothing of either.

**Cause.** A node followed the steps in one loop, so it stayed at the step whose writes failed. Every erasure waited for each node that was not away.

**Fix.** Memory and disk follow in two duties. An erasure waits for the memory of every node that runs, and for the disk of those that can write. The command names the others, as it
names a node that is down. Status says which node cannot erase its disk, and what a step of an erasure waits for. Until such a node has room, an admin who has kept an old digest
may still fetch that object from it.

**Test.** `tests/erasure/test_full_disk.py`.
