# One unreadable sector kept a node from starting

**Found by** the developers, as a cost of [not taking read errors for damage](read-errors-deleted-open-windows.md).

**Cause.** The node waited to list its batches, even when all their windows had long been sealed by its mates.

**Fix.** After ten seconds it starts as a node on an unknown disk does, and serves its objects, but confirms and vouches for nothing. Once every window that it
may have confirmed has a seal, it sets the file aside and counts as emptied. Skipping the sector after some patience would be quicker, but a long
fault on two nodes would then make sound windows missing.

**Test.** `test_a_node_gives_up_batches_that_it_cannot_read_at_its_start_only_once_they_are_sealed` in `tests/cluster/test_last_copies.py`.

**Cost.** While one of those windows cannot be sealed without it, the node still takes no batches.
