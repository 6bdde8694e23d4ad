# A restored cluster's key was on one disk

**Found by** a model that tested counting and restores. The first node restored the ledger and lost its disk before the
others started. The erasure that the cluster had to repeat could then not be read, so it was undone or never ended.

**Cause.** The first node made the ledger's key, and shared it only once another node was up.

**Fix.** The restore makes the key, and puts it in every node's folder.

**Test.** `test_another_node_reads_the_restored_ledger_although_the_first_has_lost_its_disk` in `tests/node/test_seed.py`.
It was written after the fix, and has not been seen to fail.
