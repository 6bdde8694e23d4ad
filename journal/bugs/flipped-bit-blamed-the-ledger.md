# One flipped bit kept a node down, and it blamed the ledger

**Found by** a model that tested saving and sealing. The node exited at every start with "the ledger has gone backwards".

**Cause.** `ledger-mark` held a bare number.

**Fix.** It has a checksum, as the other two notes do. A file without one is ignored, and is written again as the node starts.

**Test.** `test_no_flipped_bit_in_a_nodes_mark_passes_for_an_old_ledger` in `tests/node/test_seed.py`.
