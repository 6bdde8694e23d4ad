# An old ledger went unnoticed once others had written past it

**Found by** us, and admitted in the manual. A node compared only the ledger's revision with the highest that it had
seen, in a file that was not synced. Nodes with no such file could write an old ledger past that point, and seals and
versions were then forgotten.

**Cause.** Every node's writes raise the one revision, so it says nothing of which writes are there.

**Fix.** Each node rewrites a key of its own at its start and every minute, and syncs that write's revision to its disk.
Nobody else writes the key, so it stays old in an old ledger. The node checks it before it writes anything, and at each
renewal.

That left a node's last minute open. So each of its writes now also rewrites a second key of its own, in the same
transaction, and the node notes that revision at once. Every lost write is then noticed by the node that made it. One key
would not do, since a paused node's next write would hide the loss. The node checks both before its first call, and after
five seconds with no answer from the ledger.

**Test.** `tests/cluster/test_old_ledger.py`.

**Cost.** One more key in each write, and up to two syncs a second, off the write's path. A call after a silence takes one
more round trip. A power cut can take the last second of the note. A delete, or a write of 128 keys, is covered by the next write.
