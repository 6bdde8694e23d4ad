# Shedding stopped the spares that a large refresh depended on

**Found by** a model that ran 400 machines, three of which were very slow but not down. Steady refreshes took up to 66 s, while the mean machine was 43% idle.

**Cause.** Two rules fed each other. A late result and timers that run 10 ms late make a node shed work, and a node that sheds work stops its spares, or as the lead calls none.
One spare was stopped at step 117 of 120, and all then waited for a node that had yet to read. That kept the result late.
The first rule is older, but our own change had made it far worse: once seats outranked their nodes, the timers of 320 nodes ran late in every refresh.

**Fix.** A refresh of 32 seats or more keeps its spares whoever sheds work. Beside a seat that has a courier, timers may run eight times as late before that counts as a shortage.

**Still open.** In a smaller team, a node that begins to shed still stops a spare that is ahead of its seat's first node. A test of that is expected to fail.

**Test.** `test_a_large_refresh_keeps_its_spares_although_every_node_sheds_work` failed before the fix. No test covers the timers' allowance.
