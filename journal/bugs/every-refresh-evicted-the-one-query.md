# Every refresh evicted a small node's one query

**Found by** the trial `long-backlog`, in a full run on a crowded machine. The traffic had ended, yet a query of the backlog got 503 "short of memory" for over two minutes.

**Cause.** The query took 5 to 7 s, and an empty refresh came every 6 s. Any refresh evicted the query if the node was short of memory, and it seemed so: each child counts 83 MiB that it shares with the others.
A query that began beside another also kept its lower rank after that one had ended.

Before that, all queries had hung for a minute. Each searches for twins in turn, and each search read about 300 files of keys again, which was half of its time. Each asker also listed the lane's objects again every two seconds.

**Fix.** A refresh or a reissue that takes under 32 MiB leaves the one query alone, unless a backlog is coming in. The oldest query takes the rank when it is free. Keys that have been read stay in memory, within 1/128 of it, and a
lane's objects are listed once for each seal. We did not count shared pages exactly, since [that had got nodes killed](../memory-budget.md#a-small-node-under-the-new-refresh).

**Test.** tests/refresh/test_budget.py, and the trial, which runs with the row index on.

**Cost.** A node may be up to 32 MiB further into its reserve, and the keys may take twice the memory that they did.
