# A restore used version numbers a second time

**Found by** the project's own limits, which admitted it.

**Cause.** The numbers went on from the backup, though the old cluster had published more.

**Fix.** The head lists runs of numbers that are skipped, and a restore skips to ten times the seconds since 2026. A
fixed jump would make two restores of one backup collide. The price is that numbers then have nine digits, and a client
cannot count upwards across the gap.

Release 0.3.0 would scan the gap and stop expiring results, and a backup is also the way back to it. So the seed has the
ledger twice: as 0.3.0 can read it, and with the gap at format level 4, which only this release plants.

**Test.** `test_no_version_number_is_used_twice_and_the_gap_stops_nothing` in `tests/cluster/test_backup_faults.py`, and
the test of each level after it.

## A cluster that could still go back to 0.2.0

It was left out at first, and repeated numbers. Release 0.2.0 needs the retained numbers to have no gap, and nobody knows
how far the lost cluster went, so one ledger cannot serve both. Now there is one rule for every backup: the release that
first starts the folder decides. This one finishes the upgrade and skips. Release 0.3.0 does neither.

That also removed a trap. The seed's path was kept where 0.3.0 and 0.2.0 do not look, so neither planted the backup.

**Cost.** Going back to 0.2.0 from a backup now takes one start with 0.3.0, and deleting `seed` from the configurations.

**Rejected.** Telling 0.2.0 that the versions before the gap have expired would lose them on the way back. Numbering them
anew would break every link and verdict that names one. Finishing the upgrade at the first new version would leave
a live cluster only seconds in which to go back.

**Test.** The level-2 case of `test_a_backup_from_before_the_upgrade_is_finished_uses_no_version_number_twice`, which was
expected to fail. The test of going back, in `tests/cluster/test_upgrade.py`, now takes the steps above.
