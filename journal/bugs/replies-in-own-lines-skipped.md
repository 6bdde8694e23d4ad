# Replies inside a line of Shoal's own were skipped

**Found by** the tester of the fixes to feeds and files, a model, as a lead. A line with all of Shoal's fields and an array of `replies` lost
them without a note. The same line with a space before its room, or inside a JSON array, did not.

**Cause.** A line that the parser takes was passed on unread, and the parser ignores unknown fields.

**Fix.** Each chunk is searched for the start of an array of objects. A sound line that has one is still passed on untouched, and its
replies follow it. Converting the line itself would have read its time by the rules for exports.

**Test.** `test_replies_in_a_line_of_shoals_own_are_read_whether_or_not_it_needs_converting` in tests/records/test_exports.py, and the one after it.

**Cost and limits.** The search takes 0.4 ms for each MiB in the sender, beside 2.2 ms for the parse. A chunk with such a line is read
line by line. `POST /v1/records` still ignores unknown fields.
