# A restore showed somebody whose erasure was under way

**Found by** a model that tested the operator's tools. A backup was taken during an erasure, and the restored cluster
showed the person in 17 answers until it had finished that erasure.

**Cause.** A restore held answers back only for erasures that began after the backup.

**Fix.** It also holds them back until the end of the erasure that the backup's calendar has begun.

**Test.** `test_an_erasure_that_was_under_way_ends_before_anything_is_shown` in `tests/cluster/test_restored_entries.py`.
