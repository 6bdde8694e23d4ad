# Long results never expired after some restores

**Found by** a model that tested backups and upgrades. A cluster was restored while it had no long result left, and none of its later ones expired.

**Cause.** The oldest number then lay among those that the restore skips. It had no pointer, and expiry stopped there.

**Fix.** The same as for [quick results](quick-results-never-expired.md).

**Test.** The second in `tests/refresh/test_result_expiry.py`.
