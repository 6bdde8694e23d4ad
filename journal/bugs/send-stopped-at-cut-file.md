# `send` stopped at a cut file

The tester of clients, a model, found it. The files after a cut gzip file were not sent, and nothing said so.

**Cause.** The error of one file ended the loop over all of them.

**Fix.** Each file's error is reported, the rest are read, and the command exits with 1. `analyze` does the same and prints its
result. The Python calls raise after the other files.

**Test.** `test_a_cut_file_keeps_no_other_from_being_read` and the test after it, in tests/records/test_folders.py.
