# Erased text stayed in the file of open batches

**Found by** a model's review of the design.

**Cause.** SQLite's `secure_delete = FAST` does not clear the overflow pages of a large row when it frees them.

**Fix.** The setting is `ON`. Dropping a window's batches now also writes zeros over them.

**Test.** `test_their_text_leaves_the_large_batches_of_open_windows` in `tests/erasure/test_erasing.py`.
