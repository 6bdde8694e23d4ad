# After a backlog, a small node refused nearly every query for good

**Found by** the trial `long-backlog` in CI. Its nodes have 512 MiB. Queries hung for 170 s, and then gave way "for want of memory" until the trial ended, as did the long result. In a repeat, one node's own process grew to 545 MiB and stayed at 446.

**Cause.** There were three.

- A query merged all the late objects of its stretch at once, in threads of the node's own process. An evicted query's threads ran on beside those of its retry.
- Each query asked its own question of the search for twins, and all ran at once. Past eight, a search that was still wanted was forgotten and begun again.
- The C library kept what had been freed, and the budget counted that as in use. So every refresh evicted every query.

**Fix.** Large merges take turns, one for each GiB, with separate queues for refreshes. A cancelled merge keeps its turn until its thread has ended. Queries' searches of a lane take turns, and only finished ones are forgotten. A node with under 64 MiB of room first gives back what it has freed.

**Test.** tests/refresh/test_backlog_memory.py. The trial used 38%, 52% and 100% of its patience before, and 13% and 16% after. No node's own process was then seen above 270 MiB.

**Cost.** A query over several large backlogs merges fewer of them at once on a small node.
