# A verdict on a group that the allowlist hid kept no case

**Found by** a tester, a model, as a lead. With 14 or 15 of a group's 15 members listed, the verdict stood with no case.

**Cause.** The case was made from the report, which leaves such a group out. That was taken for "nothing to keep".

**Fix.** Such a case is made without the allowlist, so it has every member. Keeping only the one member that is left was
rejected: it is no evidence of a group.

**Test.** `test_a_verdict_on_a_group_that_the_allowlist_hides_keeps_its_case` in `tests/casework/test_kept_cases.py`.
