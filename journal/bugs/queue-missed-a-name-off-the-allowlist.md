# The queue missed a name that left the allowlist

**Found by** a model that tested casework. The report had an unruled member, and the row stayed closed.

**Cause.** The stored comparison depended on the allowlist only if it had counted somebody.

**Fix.** It has a hash of all its inputs.

**Test.** `test_a_name_that_leaves_the_allowlist_opens_the_row` in `tests/casework/test_ruling_again.py`.
