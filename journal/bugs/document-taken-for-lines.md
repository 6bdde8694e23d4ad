# A document that opened on its first line was taken for JSON Lines

The tester of files, a model, found it. One message of 3,020 was read, with exit 0.

**Cause.** Documents were known by patterns of how they start.

**Fix.** The decoder is asked. A file is a document if its first three lines are sound JSON that runs past the first. A torn first
record can take in the next line as a value, but not the one after.

**Test.** `test_a_document_may_open_on_its_first_line` in tests/records/test_exports.py, and the torn lines in
tests/records/test_odd_rows.py.
