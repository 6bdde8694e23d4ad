# A reissue that only learnt more of a clock was published

**Found by** the checker of the record, in runs with a wrong clock. Two versions of one range had the same signature. It came from
[storing findings](../clocks-are-found-once.md), so no release had it.

**Cause.** Only the write that published a version could store a finding. A reissue whose vote added anything was therefore published,
whether or not it counted anything differently.

**Fix.** The lead compares the result's signature with the last version's. If they are equal, one write stores the findings and queues the
ranges that they touch, and publishes nothing.

**The same kind.** A long reissue left the queue when it ended, even if the refreshes that overtook it had queued its range again, for a new
finding or for later copies. It is now made once more if they may have changed it. A finding that widens a band of errors now queues every range of that band, too.

**Tests.** `tests/refresh/test_findings.py`. The test that was expected to fail asked the seats to return nothing, which would have lost the
finding. Its successor drives the lead, and checks the head.

**Cost.** Such a reissue still runs the detector, as it did. An earlier version does not list a wrong clock that changed none of its counts.
