# Random kills starved the refresh

A model that tested stress killed one node of six at a time, in shuffled rounds, and no result came until the kills stopped.

Any seat that leaves ends an attempt, and so does the lead. [The cure for a sweep](../churn.md#kills) seated half of the nodes, which a shuffled round still hits every
other kill. The lead was often not of that half, and was one more node to lose. Each new lead then began again with all the nodes.

| Option | Outcome |
|---|---|
| Replay a lost seat's messages to its mate | Worked through, not built. A replay takes as long as the seat had run. Once that is longer than the gap between kills, some seat is always replaying. |
| Run every seat twice | Not built. It would suit a large cluster, but both must send the same bytes, and those depend on early work and on each process's hash seed. Of six nodes, all are killed within the doubled time. |
| Save the analysis at checkpoints | Not built. It holds some 700 bytes a record, in the middle of 60 rounds. |
| **Seat fewer and fewer of the nodes that have just started, and let one of them lead** | Chosen. It changes only who is seated, so no answer can be wrong for it. |

All nodes keep the account of who was lost since the last version, so it outlives any lead. One seat's host alone would survive best, but would be a central collector, so two is the least.
Few nodes may take long, so all nodes race them once the kills stop.

**What stays.** A share of the nodes is hit that much less often. It gains only as far as it is not that much slower: where nodes share cores or have some to spare, or the time goes into rounds and not into records.
A range that fills its nodes' memory gets no fewer than half. `test_an_attempt_outlasts_a_killed_seat` is still expected to fail.

`test_kills_that_end_every_attempt_narrow_it_until_most_kills_miss_it` and the trial `kills` show the fix.

Narrowing has since been replaced by [mates that replay a lost seat](../hedging.md#kills-in-turn), and those tests by `test_a_refresh_outlasts_every_node_that_it_began_on`.
