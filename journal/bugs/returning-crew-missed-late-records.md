# A crew that had been away missed late records for ten seconds

**Found by** a model that read how watermarks are kept.

**Cause.** A node that could tell none of the crew of late records tried again only with its next round. Their watermark could come sooner through another node.

**Fix.** It keeps trying until one has heard. That narrows the time to under two seconds, and does not close it. Refusing late records meanwhile would, but three dead nodes would then stop every backlog.

**Test.** `test_a_crew_that_was_away_hears_of_late_records_when_it_returns` in tests/refresh/test_watermarks.py.
