# A backup that was taken across an erasure was inconsistent

**Found by** the tester of the operator's tools, a model. After its restore `verify` failed, and the next erasure erased
nothing.

**Cause.** The calendar and the seals were read at different times. The seals bore an erasure's number that the calendar
had not reached, so the next erasure took them for done.

**Fix.** The snapshot is read again unless the erasure's step was the same before and after it. An erasure no longer
skips a seal by its number, and a restore lowers such numbers in older backups. The pointers to cases and results now
come from the same scan as the calendar, since one that went between two scans was left without its object.

**Test.** `test_one_that_an_erasure_falls_into_is_of_one_moment` in `tests/cluster/test_backup_faults.py`.
