# An etcd host's old machine and its successor took each other's place

**Found by** us, after [the same fault in nodes](old-machine-counted-after-a-rebuild.md). The old machine boots after a rebuild, and its name
resolves to itself. Its etcd fails, since the cluster has removed it. So it removed the member at its address and joined afresh, and the successor
then did the same.

**Cause.** A supervisor took the member that is listed at its address for its own earlier self.

**Fix.** Each etcd keeps calling every member that it lists, and a waiting supervisor already answers on the peer port. It now takes a listed
member's place, with its disk or without, only once such a call has reached it. That shows where the address leads for the others, and needs
nothing new from them.

I first thought of reading etcd's counters of traffic from that member. They show that a machine is running, but not which one has the address.

**Test.** Those of an old machine and of a second machine in `tests/ledger/test_members.py`.

**Cost.** A member whose peer port the others cannot reach waits, and says why. So does a successor while the others still have open connections
to the old machine.
