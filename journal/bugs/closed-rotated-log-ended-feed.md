# A feed exited while another account compressed a log

The tester of clients, a model, found it. gzip keeps its output closed to others until it is done, and the feed exited when it
could not open that.

**Cause.** Any file with a rotated name that could not be opened was a fatal error. So was a damaged bzip2 file, while a damaged
gzip file was skipped without a word.

**Fix.** Such a file is tried again, and is named once if the failure lasts for 10 s.

**Test.** `test_a_rotated_file_that_is_closed_for_a_while_is_read_later` and the test after it, in tests/feeds/test_follow.py.
