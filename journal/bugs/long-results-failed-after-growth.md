# Every long result failed after the lanes grew

**Found by** a model that tested the core. A node was added to a cluster with no lane to spare. Each later long result failed
with a `ZstdError`, if any earlier window had over 500 records. Release 0.6.0 does the same.

**Cause.** A node gives the seat of a long result no bytes for a large window, and the seat asks for those when it reads it.
Windows that were saved under another number of lanes took a second path, which unpacked the empty answer. The tests of growth
had only small windows.

**Fix.** Both paths get their bytes from `StretchLoader._stored`. Nothing else in a seat reads a stretch's windows.

**Test.** `test_large_windows_from_before_the_lanes_grew_are_counted` in `tests/long/test_long_results.py`, with an hour counted
whole and in parts.
