# An exception for a hidden member was dropped

**Found by** a model that tested verdicts on a running cluster. The verdict was accepted, and the next one covered that member.

**Cause.** Only those who were shown or carried over had a place in the member list.

**Fix.** Whoever is left out by name gets one.

**Test.** `test_a_member_whom_the_allowlist_hides_can_be_left_out` in `tests/casework/test_exceptions.py`.
