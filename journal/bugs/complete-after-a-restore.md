# A relay was complete after a restore had lost its messages

**Found by** a model that tested clients and feeds. A feed went on after a restore, and its relay was complete with 130 of 530 messages.

**Cause.** The feed's watermark rested on acknowledgements of the old cluster.

**Fix.** A sender says when it started. If that may be before the restore, its watermarks count only from the restore on. A feed learns of the restore from the answer, and begins anew.

**Test.** `test_after_a_restore_nothing_that_had_been_delivered_is_vouched_for` in tests/feeds/test_progress.py.
