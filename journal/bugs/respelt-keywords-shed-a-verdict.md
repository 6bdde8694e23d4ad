# Respelt keywords shed a verdict

**Found by** the tester of clients, a model. A ruled group grew from 6 to 20 members and wrote `b0nus` for `bonus`. It
got a new id.

**Cause.** Tracking compared keywords as they are shown, where everything else compares their hashes.

**Fix.** Tracking compares the hashes.

**Test.** `test_a_group_that_grows_keeps_its_id_in_look_alike_words` in `tests/refresh/test_tracking.py`.
