# Lines were lost from a quiet log that moved to another folder

The tester of clients, a model, found it. The writer added ten lines two seconds after the move, and the feed had already closed
the file.

**Cause.** A file was taken to be finished 10 s after its last write, which for a quiet log is before its rotation.

**Fix.** The time now counts from the rotation too. The last 16 files that moved away stay open with no limit of time, since a
writer may never reopen its log, and a deleted one stays for a minute.

**Test.** `test_a_quiet_log_is_still_read_long_after_it_has_left_the_folder` in tests/feeds/test_follow.py.

**Cost and limits.** A deleted log's space is freed up to a minute later.
