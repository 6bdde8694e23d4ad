# A disk that died under a running node gave its mates no proof

**Found by** a model that tested saving and sealing. A second disk was lost 40 s after the first, and 5,437 of 13,300 messages
stayed missing although the survivor had them.

**Cause.** Absences were noted only for nodes that were marked away. One whose writes fail is listed as full.

**Fix.** A node that cannot write gets an absence too, and strikes it out once it can.

**Test.** `test_a_disk_that_dies_under_a_running_node_gives_the_survivor_its_proof_too` in `tests/simulation/test_survivors.py`.
