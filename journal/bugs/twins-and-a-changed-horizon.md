# A change of the horizon made far copies count twice

**Found by** a model that tested counting. Copies between the old and the new horizon apart were neither near nor twins, whichever way it changed.

**Cause.** The least distance of twins was the horizon at the time of the search.

**Fix.** It is the shortest horizon of any retained range, and at most 900 s. The head notes it, and if it shrinks, all that is retained is searched again.

**Test.** `tests/identity/test_twin_searches.py`.
