# A restart made a feed forget its gap

**Found by** a model that tested clients and feeds. A second restart during an outage, or one on a full disk, made lost time complete.

**Cause.** The spool kept only the start of its newest run, apart from its lines, and took that for the run of all that it held.

**Fix.** All runs are stored in the transaction that stores the lines. Lines that are recovered from the overflow belong to no run.

**Test.** `test_a_gap_among_waiting_lines_outlasts_a_restart` in tests/feeds/test_progress.py.
