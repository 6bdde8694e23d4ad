# Two old images of disks sealed short windows

**Found by** the developers, who listed it as known, and shown on a cluster by a model that tested saving and sealing. While the
third member was down, two disks were put back to images from the same run. Windows were sealed with 1,000 of 2,000 messages.

**Cause.** The count that tells an old disk rose only at a start.

**Fix.** A member that knows a mate to be missing raises the count before it confirms. While all three save, it does not, so two
old images still cost nothing then. A new life jumps by 1,000, so that an old process cannot overtake it. The ledger cannot take a
write for every batch of 400 nodes. So beyond a first burst the count trails, by a third of a second for each node in the cluster,
and two images from within that last stretch are still not noticed. Nor are they if the mate has missed a batch without being
known to be down.

**Test.** `test_two_old_images_seal_nothing_if_the_third_member_was_down` in `tests/simulation/test_survivors.py`.

**Cost.** While a mate is missing, a confirmation may wait up to 0.25 s for the ledger. The whole cluster makes at most three such
writes a second, after one or more from each node.
