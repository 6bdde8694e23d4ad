# The lost end of a log passed for a torn write

**Found by** the developers, who listed it as known, and shown on a cluster by a model that tested saving and sealing. A window
was sealed without 100 of 7,600 acknowledged messages.

**Cause.** The count of a log's batches was noted only after each megabyte.

**Fix.** It is noted before every confirmation, which also mends [the opposite fault](torn-write-condemned-open-windows.md).

**Test.** `test_after_a_kill_not_even_the_last_confirmed_batch_can_be_lost_unnoticed` in `tests/windows/test_batch_logs.py`.
