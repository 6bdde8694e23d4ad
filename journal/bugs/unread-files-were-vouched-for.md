# Senders vouched for files that they had not read

**Found by** a model that tested clients and feeds. A relay was complete after a cut gzip or zstd file, a file that could not be opened, and rotated files that a first follower skipped.

**Cause.** Each failure was only reported, and the next file's lines vouched for all earlier time. The zstd library does not report a cut frame at all.

**Fix.** `shoal send` vouches for nothing unless it read every file. A follower begins a new run after such a file, and joins the runs again once it has read that file. It also notes the inode of a log that is still empty, so that it can miss that one too. A cut zstd frame raises an error, as gzip's does.

**Test.** `test_a_follower_vouches_for_what_it_read_and_a_lost_log_closes_its_gap` in tests/cluster/test_vouching.py. See also `test_files_vouch_for_no_time_that_they_leave_out` there, and tests/feeds/test_vouched_lines.py.
