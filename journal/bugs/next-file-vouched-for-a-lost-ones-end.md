# A file vouched for the end of the lost one before it

**Found by** the seeded test of feeds under faults, in its first run.

**Cause.** `shoal send` vouched for a usual silence before its first line, even where the relay's watermark showed that a file was missing there.

**Fix.** If the hole is longer than two usual silences, it vouches only from its first line.

**Test.** tests/feeds/test_complete_under_faults.py, and `test_a_log_vouches_for_no_silence_before_it_if_a_file_is_missing_there` in tests/feeds/test_sent_times.py.
