# An expired `@ann` opened `ann`

**Found by** a model that read the code. A member's link led to a stranger's account.

**Cause.** Only retained messages said whether anybody had the name as it was typed.

**Fix.** Results and cases say so too.

**Test.** `test_a_member_whose_id_begins_with_a_mark_is_not_taken_for_the_bare_name` in `tests/casework/test_expired_names.py`.
