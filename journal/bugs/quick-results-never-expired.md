# With quick results, no result ever expired

**Found by** a model that tested backups and upgrades. Results that were to last 140 minutes were all served after 290, with their members' names.

**Cause.** Expiry walked the version numbers, and stopped at the first that had no pointer. Interim versions lose theirs after an hour. Long results, group records and
unsent alerts all expire by the same number, so they stayed too.

**Fix.** Both series now ask `Archive.first_kept`, which scans the pointers that exist and finds the oldest that must stay. It needs no stored form, so a cluster
that is stuck catches up when its floor next rises.

**Test.** The first in `tests/refresh/test_result_expiry.py`.
