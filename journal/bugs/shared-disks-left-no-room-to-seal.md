# Nodes that shared a disk left no room to seal

This was a known limit. Each node kept free as much as its own unsealed records, so three nodes on one disk each counted
on the same room. They could fill it so far that no window could be sealed, and only sealing frees the records.

A node now keeps free that much for every node of its host.
`test_nodes_that_share_a_disk_leave_room_to_seal_all_that_they_took` shows it.

Reserving the room with a file would be exact, but would double what a backlog takes, and every write would have to hand
room back. Nodes of one host that have a disk each now refuse records somewhat sooner. Nodes that share a disk under
different host names are not noticed.
