# A second CSV header was skipped, and columns swapped

The tester of files, a model, found it. In two files joined end to end, rooms were read as users.

**Cause.** A repeated header was known by its time column alone.

**Fix.** A later header applies to the rows after it. One that lacks a needed column stops the file, and says why.

**Test.** `test_each_of_two_joined_files_is_read_by_its_own_header` in tests/records/test_exports.py.
