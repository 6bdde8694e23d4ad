# A restore forgot a stopped feed

**Found by** a model that worked on watermarks, which listed it as a known issue.

**Cause.** No backup had the sources, so the first of a relay's feeds to return vouched for all of them.

**Fix.** A backup lists the sources that had not ended, and the restore puts them in the ledger. Each node learns them before it takes its first watermark.

**Test.** `test_a_restored_cluster_waits_for_a_feed_that_has_not_come_back` in tests/cluster/test_watermarks.py.
