# An erasure took a shared name's other holders out of older results

**Found by** the project's own limits, which admitted it.

**Cause.** Holders were told apart only by retained aliases. The list of those who had left a group lost any name that
had ever been theirs.

**Fix.** Freeings are read back from the results, and that list is read at the time of the version that it was compared
with. A change of hands that no retained alias and no result shows cannot be known, so that part has no fix short of
keeping every alias as long as any case.

**Test.** `tests/erasure/test_histories.py`, whose people pass four guest names around.
