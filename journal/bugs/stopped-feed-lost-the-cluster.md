# A stopped feed cannot find a cluster whose nodes have all changed

The documents admitted it. This is still so.

**Cause.** The feed knows only addresses that no longer answer.

**Why it cannot be fixed.** To that feed, a cluster that has moved and one that has gone are the same. Only a drained node could tell it, and
a drain exists so that the machine can be given away. Its lines wait in the spool, it says so, and it takes up a new `cluster.json` with no restart.

**Test.** `test_a_sender_that_was_stopped_finds_the_cluster_after_all_of_its_nodes_were_replaced` in tests/cluster/test_members.py is an expected failure.
