# One damaged record of withdrawals made a backup unrestorable

**Found by** a model that tested the operator's tools. Later erasures were not recorded in that backup, an update exited with 0 and left the file, and a restore
refused although the operator's folder had the same record. Damage that still parsed was believed.

**Cause.** Reading a folder's records stopped at the first bad file, and nothing compared a file with the hash that names it.

**Fix.** Every reader checks that hash and takes the sound files. An update removes the damaged ones, since it is newer than all that they told of. A restore goes on
only if it has read the old ledger or a whole set of records elsewhere.

**Test.** `test_a_damaged_record_is_never_believed_stops_no_other_and_goes_at_an_update` in `tests/cluster/test_withdrawals.py`.
