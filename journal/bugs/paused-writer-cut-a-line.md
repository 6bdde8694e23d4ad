# A line was rejected in halves when its writer paused in a rotated log

**Found by** the tester of clients, a model. A writer that flushes by size stayed in a renamed log, and was quiet for 13 s in the middle
of a line. Both halves were rejected, and 199 lines of 200 were counted.

**Cause.** A quiet rotated file is taken to have ended, so its unfinished line is read. The halves were joined only at the start of a new file.

**Fix.** They are also joined when the same file goes on. The first half is in the bytes before the cursor, which are read anyway, so this holds across a restart.

**Test.** `test_a_line_counts_once_though_its_writer_pauses_in_it_after_a_rotation` in tests/feeds/test_follow.py.

**Cost and limits.** The first half is still reported as rejected, since the file may really have ended there. A first half of over 4 KiB is not
joined, and both halves are then kept as rejected lines.
