# One author without an id changed who everybody was

The tester of files, a model, found it. After that row, authors were read by name, and twenty accounts with one name were one
person.

**Cause.** The places of the fields were remembered by a row's outer keys, and an odd row overwrote them.

**Fix.** They are remembered by every name that decides them, so remembering cannot change an answer.

**Test.** tests/records/test_odd_rows.py.

**Cost and limits.** Each row's inner keys are listed.
