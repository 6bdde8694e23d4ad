# An erased name stayed in a result that a dead lead never published

**Found by** the project's own limits, which admitted it.

**Cause.** Such an object is dropped only once another has won its number.

**Fix.** Each node drops any unpublished result that names the person for a range from before the erasure. Dropping
every unpublished one would race with a live lead, which stores before it publishes.

**Test.** `test_a_result_that_was_stored_and_never_published_goes_too` in `tests/erasure/test_finding.py`.
