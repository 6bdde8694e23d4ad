# A replaced process made its successor's disk pass for emptied

**Found by** the simulator, on seed 250011, after other fixes had changed its timing.

**How it showed.** One disk was lost, but a window was never sealed, because two of its crew said that they had lost their batches.

**Cause.** A node's disk hung as it started, and its name was moved to another machine. When the disk answered, the old process read its successor's life from the ledger, and wrote a higher one before it stopped. At the successor's next start, its sound disk was behind the ledger.

**Fix.** A process reads the calendar again after it has read the last life, and begins its own only if it is still listed. It has not been tried on real nodes.

**Test.** `test_a_replaced_process_that_starts_late_leaves_its_successors_disk_whole` in `tests/simulation/test_emptied_disks.py`.
