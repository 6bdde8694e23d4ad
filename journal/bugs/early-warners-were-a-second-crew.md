# Regulars who warned of a raid early were its members

**Found by** a model that tested the product as an analyst would use it.

**How it showed.** Thirty accounts posted a lure once each. Of 24 regulars who warned of it, 18 to 24 were members.

**Cause.** Whoever came before the core's mean time counted as unprompted, however long the raid lasted. So did anybody with a few lines who went to the moderators' room.

**Fix.** Beside a core of outsiders, regulars are a crew only if many begin in its first 12 seconds. Talkers who gather in another room are seeking help.

**Test.** `test_regulars_who_warn_of_a_raid_in_its_first_half_are_no_members` in `tests/detector/test_own_evidence.py`.
