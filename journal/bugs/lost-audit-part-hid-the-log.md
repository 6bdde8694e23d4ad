# One lost part made the whole audit log unreadable

**Found by** a model that tested the operator's tools. After a restore that lacked a packed part, `shoal audit` failed for good.

**Cause.** The reader went on asking for an object that the restore had given up.

**Fix.** Such a part reads as one event, which says how many are lost and from when.

**Test.** `test_a_part_that_a_restore_has_lost_is_named_and_hides_no_other` in `tests/access/test_audit.py`.
