# A query used watermarks from after it had fixed its windows

**Found by** a model that tested clients and feeds. With a node paused, a query called a relay complete with none of its backlog.

**Cause.** The watermarks were fetched after the twin search, and the backlog had gone to a slot that was opened meanwhile.

**Fix.** A query asks for the watermarks first. That costs one round trip to the crew.

**Test.** `test_a_query_uses_no_watermark_from_after_it_was_asked` in tests/refresh/test_watermarks.py.
