# A log that was pasted into a text was read as rows

**Found by** the tester of the fixes to feeds and files, a model. A valid CSV gave 230 messages of 200, some from the user `123 ERROR db: timeout`.

**Cause.** [Three cells had come to be enough](stray-quotes-among-short-rows.md) for a quoted line to pass for a row, even in a full row.

**Fix.** The line must also have as many cells as the row that encloses it. Shorter lines stay text, and a note counts them.

**Test.** `test_a_log_that_is_pasted_into_a_text_is_no_rows` in tests/records/test_exports.py, and the two after it.

**Cost and limits.** Two stray quotes still take in short rows if the row with the second quote is longer. That is valid CSV of the same form as
the pasted log, so it gets only the note. A log that is pasted into a row with no more cells than its own lines is still taken for rows.
