# A kill forgot that records had come late

**Found by** a model that tested clients and feeds. After a kill during a refresh, the first result lacked 899 lines and called their relay complete.

**Cause.** Notes of late records reached the disk only every 10 s. A feed repeats its watermark, but nobody repeats those.

**Fix.** The crew syncs its file before it answers. That costs one shared write whenever a relay's late records reach a new slot.

**Test.** `test_late_records_are_on_disk_before_they_are_acknowledged` in tests/refresh/test_watermarks.py.
