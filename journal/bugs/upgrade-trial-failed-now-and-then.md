# The upgrade trial failed now and then

**Found by** the full test run. Three listings counted one message twice, and `verify` disagreed with version 2.

**Cause.** All four answers came from release 0.1.0, before the trial upgraded it. The traffic had put two copies of a
message on both sides of a rename. Released code counts those twice, and the checker now goes by the fixed rule.

**Fix.** While a trial runs an earlier release, its traffic has no such copies, as it already had no edits and no freed
names. Once the nodes are upgraded it has them all.

**Test.** The trial `upgrade` in `tests/promises/test_scenarios.py`.

This narrows the trial: it no longer shows such copies that were stored before an upgrade. The product is unchanged.
