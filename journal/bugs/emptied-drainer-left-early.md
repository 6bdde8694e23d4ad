# A draining node left at once if its disk was emptied

**Found by** the tester of the record, a model, as a lead. The simulator showed it: the drain ended while the node's objects had only two copies.

**Cause.** A node left when its disk held nothing, which it took to mean that it had handed everything over.

**Fix.** It now also applies the test that a dead node must pass: no entry lists it without listing the whole crew. Repair leaves a draining
node listed until then. That test counted objects that had expired or that a restore had given up, which could have held a dead node for a day. It no longer does.

**Test.** `test_a_draining_node_whose_disk_is_emptied_stays_until_its_data_has_three_other_copies` in `tests/simulation/test_emptied_disks.py`.

**Cost.** A node reads every lane's entries once before it leaves.
