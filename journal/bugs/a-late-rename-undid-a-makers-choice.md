# A late rename had somebody banned whom a group's maker left out

**Found by** a model that tested the fixes to bans. A moderator was left out of a made group. Their rename, stamped 10 s before the range's end, came afterwards, and the group's verdict took them in under the new name.

**Cause.** Only the members of a kept case were given [a time at which they spoke](../late-renames.md). Those left out are in no case, so their label meant whoever had the name at the range's end.

**Fix.** Making a group has just read a message of each of them. Its time is noted by the same code as a case's, before the group is saved.

**Test.** `test_nor_somebody_whose_rename_came_after_they_were_left_out` in `tests/casework/verdicts/test_newcomers.py`.
