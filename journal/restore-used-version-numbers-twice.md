# A restore used version numbers a second time

**Found by** the project's own limits, which admitted it.

**Cause.** The numbers went on from the backup, though the old cluster had published more.

**Fix.** The head lists runs of numbers that are skipped, and a restore skips to ten times the seconds since 2026. A
fixed jump would make two restores of one backup collide. The price is that numbers then have nine digits, and a client
cannot count upwards across the gap.

Release 0.3.0 would scan the gap and stop expiring results, and a backup is also the way back to it. So the seed has the
ledger twice: as 0.3.0 can read it, and with the gap at format level 4, which only this release plants. Release 0.2.0 cannot
plant a seed, so a cluster that may go back to it has to start under this one. It still repeats numbers, and the command says so.

**Test.** `test_no_version_number_is_used_twice_and_the_gap_stops_nothing` in `tests/cluster/test_backup_faults.py`, and
the test of each level after it.
