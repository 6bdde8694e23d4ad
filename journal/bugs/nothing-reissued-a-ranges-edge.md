# Records just after a range changed it, and nothing reissued it

**Found by** a model that tested the core. A fast clock's rename after the end left 391 users for 371. With a horizon that is no multiple of the period, cut copies counted for good.

**Cause.** The only sign from a range's look-ahead was that the next range had taken a message over. An alias gives no such sign, and there may be no range that begins at the end.

**Fix.** Where a wrong clock may cross the end, or no range begins there, the lead counts the range again once that time has closed, and for late records in it. That costs one more count of each period on such clusters. It is analysed again only if it has changed.

**Test.** `tests/identity/test_edges.py`.
