# Parting revived a verdict that had been overruled

**Found by** a model that tested the fixes to verdicts. Under 0.5.0, 15 people were ruled coordinated, and then their pool
of 55 benign. After the upgrade the 15 were coordinated again.

**Cause.** Each ruling went to only one of the parted groups.

**Fix.** It goes to every group that it mostly covers, each with its own share of the member list, and their rows open.

**Test.** `test_the_rulings_of_parted_groups_go_with_their_people` in `tests/casework/test_verdicts_in_outages.py`.
