# Lines that were saved were reported as over quota

**Found by** the tester of the record, a model, from a reading of the code.

**Cause.** The owner refuses by name and slot. The receipt then rejected every line of that name in the request, even those that had been saved before.

**Fix.** The owner also lists the hashes of a refused name's records that are saved. A node of 0.3.0 takes those for accounts that it does not know, and passes over them.

**Test.** The test of a loud name in `tests/cluster/test_intake.py` sends saved lines and a copy beside a new one.
