# A batch that a proxy refused was vouched for

**Found by** a model that read the feeds' code.

**Cause.** A 400 or 413 sent the whole batch to the file of rejected lines, where it counted as answered.

**Fix.** The run ends before such a batch.

**Test.** `test_a_batch_that_was_refused_whole_is_a_gap` in tests/feeds/test_progress.py.
