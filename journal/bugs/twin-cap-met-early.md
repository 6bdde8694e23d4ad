# A backlog of 30,000 messages met a cap of two million

**Found by** a model that tested counting. Half of it counted twice.

**Cause.** The cap was divided by the size of the backlog, and not by those of the earlier slots that a range would read.

**Fix.** Lanes give the sizes of their twins' slots, and each horizon of copies has the whole cap. A deep search clears the old marks of the cap.

**Test.** The test of the cap in `tests/identity/test_twins.py`.
