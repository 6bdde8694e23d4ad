# A search and a query gave one range two digests

**Found by** a model that read the history of the tests, where the case had been removed.

**Cause.** A search left out the windows of slots that were never opened.

**Fix.** It works their digests out as a query does, and keeps them in blocks. Long results still leave them out, as their stored versions and their page say.

**Test.** `test_its_coverage_is_a_querys` in `tests/search/test_search.py`.
