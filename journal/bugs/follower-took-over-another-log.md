# A follower took over another log

**Found by** a model that tested clients and feeds. After a restart it sent the private lines of `all.jsonl`, though only `public.jsonl` was followed.

**Cause.** Any file in the folder that began with all that had been read was taken for the renamed log.

**Fix.** A file under an unknown name is taken only if it has the log's inode, or if the log is nowhere else and the file has no writer.

**Test.** `test_another_log_that_begins_alike_is_left_alone` in tests/feeds/test_keeping_files.py.
