# A renamed group shed its id when its aliases expired

**Found by** the tester of the fixes to verdicts, a model. A day after the rename, results called the members by their
new names, and the group was new.

**Cause.** The memory had only the shown names.

**Fix.** It also notes up to three other names that each member spoke under, and goes by those when the shown name is in
no group. An erasure takes the notes out with the member.

**Test.** `test_renamed_members_are_the_same_when_their_aliases_expire` in `tests/refresh/test_tracking.py`.

**Cost.** The memory in each version grows by those names.
