# A rotated log was skipped because its name gave the wrong compression

The tester of clients, a model, found it. A file that ended in `.gz` held xz data, and another ended in `.zstd`. Their lines were
lost without a word.

**Cause.** The ending chose the unpacker, and a failure to unpack was taken for a file that was still being written.

**Fix.** The first bytes choose it. More endings count as rotated names, and a file that cannot be unpacked is named.

**Test.** `test_a_rotated_file_is_unpacked_by_its_bytes_and_not_its_name` in tests/feeds/test_follow.py.
