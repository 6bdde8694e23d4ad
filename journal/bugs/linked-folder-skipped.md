# A linked folder was skipped

The tester of files, a model, found it. A channel that had been moved to another disk was left out without a word.

**Cause.** `os.walk` follows no links by default.

**Fix.** Links are followed, to each folder once. A broken link is reported as a file that cannot be read.

**Test.** `test_linked_folders_are_read_once_and_a_broken_link_is_named` in tests/records/test_folders.py.
