# After an outage, feeds sent their oldest lines first

The documents admitted it. The newest results stayed empty or partial until every feed had worked through its spool.

**Cause.** One loop emptied the spool in order.

**Fix.** Two loops empty it, each with its own congestion window. One takes lines that are under 10 s old. The other takes the
last quarter hour first, and in every round also some of the oldest, which are the first to grow too old for the cluster. Aliases
go ahead of a large backlog, because they say whose the live messages are.

**Test.** tests/feeds/test_delivery.py.

**Cost and limits.** The aliases in a large backlog are sent twice.
