# A stall of 1.3 s dropped a live node

A model that tested stress stopped a node for 1.3 s in each refresh, and each began again. A first attempt gave up a small seat after one silent second. Among hundreds of nodes, some node stalls that long in most refreshes.

That haste is gone, and every seat gets its link's two seconds. A node that has really frozen costs a second more.

`test_patience_is_only_for_a_node_that_others_hear_and_has_an_end` checks the one rule that is left.
