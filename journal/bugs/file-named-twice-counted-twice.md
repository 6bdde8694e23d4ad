# The central run counted rows twice if their file was named twice

**Found by** the tester of clients, a model. A folder and a file in it gave 3,050 messages of 3,000.

**Cause.** Lines that the workers handed back from both readings went through one converter, so the second reading's got the ids of repeats.

**Fix.** A path is read once.

**Test.** `test_a_file_that_is_named_twice_counts_once` in tests/records/test_folders.py.
