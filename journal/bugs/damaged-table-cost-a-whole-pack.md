# One damaged byte in a pack's table cost the whole pack

**Found by** a model that read every place that deletes a file. On a cluster of one node that is a lane's whole day.

**Cause.** A table that failed its digest had no members, so the pack was deleted.

**Fix.** Each row is checked against the bytes that it points to, and the sound ones go into a new pack.

**Test.** `test_damage_costs_only_what_it_touched` and `test_packing_keeps_what_is_sound_under_a_damaged_table` in
`tests/windows/test_packs.py`.
