# A node that returned from a cut marked its mates away

**Found by** us, when the drill `region-returns` failed on a busy machine. A second after the cut healed, status listed
two running nodes as down, and two analyses were given up.

**Cause.** A node judged its mates by their silence during its own cut. Its ledger connection or one link came back
first, so it wrote that verdict while its other links were still being dialled.

**Fix.** A node marks nobody until it has had company for 6 s. If the ledger kept it waiting, it also holds off for 6 s,
which covers a region whose nodes kept each other company. It removes its own mark at once, as before.

**Test.** `tests/simulation/test_marks.py`.

**Cost.** A node that dies while the ledger is slow is marked up to 6 s later.
