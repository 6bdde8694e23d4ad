# A slow node's heartbeat invented outages

**Found by** the tester of the record, a model. A node with a clock 40 s slow restarted while a third machine was down. Outages were then
listed without end, while every record was acknowledged at once.

**Cause.** With two clocks and no last sure time, it rightly closed slots by the slower. But it also set the heartbeat back to that time, and
its mate took each gap for an outage.

**Fix.** An outage cannot begin before the node that lists it last reached the ledger, by its own time. A heartbeat that is ahead is replaced
only once nobody renews it, and until then it counts as none.

**Test.** `test_two_clocks_that_disagree_invent_no_outage` in `tests/windows/test_wrong_clocks.py`.
