# A document's header was taken for a broken row

**Found by** the tester of the fixes to feeds and files. A document with `message` and `timestamp` beside its array was
refused. Release 0.3.0 read it.

**Cause.** An object with two of a message's three fields was always taken for a row, so that its attachments would not
count.

**Fix.** Such an object is a document if it is the file's only value and has messages inside.

**Test.** `test_a_document_whose_header_is_nearly_a_message_is_read` in `tests/records/test_exports.py`.
