# Two running copies of one disk both counted as the node

**Found by** us, in [the fix for rebuilt hosts](old-machine-counted-after-a-rebuild.md). A copy of a host's disk is started at its address while
the host runs on. Both confirm batches as that node, so a record can have one copy too few.

**Cause.** A node counted a rebuild only if its disk was behind the ledger, and a fresh copy is not. It took its folder's free lock to mean that
its last process had ended.

**Fix.** A lock shows that only for the same file under the same kernel. The node notes the boot's id and the lock's inode, and if either differs
it goes the way of a rebuild: its peers must reach it at its address, and the calendar then stops any earlier process. Doing that at every start
would have been simpler, but a plain restart should not wait for peers.

**Also.** An old process that had not yet heard of its successor could answer a query's `Peek`, and vouch for a window that it lacked records of.
A rebuild now begins an epoch, and a `Peek` names the epoch in which its query was asked. Earlier releases ignore the added field.

**Test.** The copy of a disk and the query's open window in `tests/simulation/test_emptied_disks.py`, and the copy in
`tests/cluster/test_replacing_disks.py`.

**Cost.** A node's first start after a reboot makes a few calls and one write to the calendar. A machine that is cloned with its memory never
starts, and is not noticed.
