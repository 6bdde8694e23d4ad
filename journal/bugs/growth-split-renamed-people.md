# After a node was added, renamed people counted twice

**Found by** a model that tested counting. 200 people counted as 251 once the hour's checkpoints were made.

**Cause.** Checkpoints were compared only by the episodes that reach beyond their own times. In the run in which the lanes grow, a name has two checkpoints of the same times, so two reports of one rename never met.

**Fix.** A reader compares every episode of a checkpoint whose run spans a growth. The files do not change.

**Test.** The test of a growth in `tests/identity/test_on_cluster.py`.
