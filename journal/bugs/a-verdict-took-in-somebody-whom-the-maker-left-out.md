# A verdict took in somebody whom the group's maker had left out

**Found by** a model that tested casework. After `shoal make --except warden`, a verdict with `--newcomers` took warden in from the detector's group of the same range, within seconds.

**Cause.** A made group stored only its members, so nothing knew who had been left out.

**Fix.** Making a group first writes an entry to the log of decisions, with everybody whom its source gave and who was not chosen. Each verdict on that group starts with those people as let go, so the fold itself refuses to take them.
Keeping their names in the group's case was weighed. But a case names nobody outside its group, and only the log's table of people follows renames after the aliases have expired. Erasure and backups reach that table already.

**Cost.** Level 7's log has one more kind of entry. Those people's rows stay after a group that never got a verdict has expired, until they are erased.

**Test.** `test_a_made_groups_verdict_takes_in_nobody_whom_its_maker_left_out` in `tests/casework/verdicts/test_newcomers.py`.
