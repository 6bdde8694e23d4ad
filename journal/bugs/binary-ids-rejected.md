# The Python calls rejected ids that were bytes

**Found by** the tester of the fixes to feeds and files, a model, as a lead. Records whose id was a UUID's 16 bytes were rejected as
not UTF-8. Release 0.3.0 took them.

**Cause.** Bytes had come to be read as text in every field, so that texts were no longer saved in base64.

**Fix.** Bytes that are not UTF-8, in a field whose name ends in `id`, are written in base64 as 0.3.0 wrote them.

**Test.** `test_an_id_given_as_bytes_need_not_be_text` in tests/test_api.py.

**Cost and limits.** Such bytes in a name, a room or a text are still rejected, because they may be text in another encoding.
