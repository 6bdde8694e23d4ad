# An unused array of objects made `send` five times as costly

**Found by** the tester of the fixes to feeds and files, a model. With `entities` on each of 400,000 lines, `send` took 7.8 s of CPU in place of 1.6 s.

**Cause.** Every line with an array of objects was decoded in Python, [to look for replies](replies-in-own-lines-skipped.md).

**Fix.** A chunk that has such an array is searched for the names of its containers. Lines are decoded only if one is a name for replies.

**Test.** `test_lines_of_shoals_own_are_not_decoded_for_an_unused_array` in tests/records/test_exports.py.

**Cost and limits.** The same file now takes 2.5 s, in one run on a shared machine. Files without such arrays are read as before.
