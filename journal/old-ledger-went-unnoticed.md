# An old ledger went unnoticed once others had written past it

**Found by** us, and admitted in the manual. A node compared only the ledger's revision with the highest that it had
seen, in a file that was not synced. Nodes with no such file could write an old ledger past that point, and seals and
versions were then forgotten.

**Cause.** Every node's writes raise the one revision, so it says nothing of which writes are there.

**Fix.** Each node rewrites a key of its own at its start and every minute, and syncs that write's revision to its disk.
Nobody else writes the key, so it stays old in an old ledger. The node checks it before it writes anything, and at each
renewal.

**Test.** `tests/cluster/test_old_ledger.py`.

**Cost.** One small write and one sync for each node and minute. A ledger that lost less than a node's last minute is
still noticed only by its revision.
