# One slow disk held up every result

That a slow disk goes unnoticed was admitted in 0.3.0. I made each sync of one node in three take 4 s, for 75 s. Records were acknowledged as quickly as
ever, but results fell 48 s behind and were still falling.

The node's writes had filled the threads that also read its objects and decode its results. It kept its seat and its turns as lead, so every
refresh waited in that queue.

- Writes now have threads of their own.
- The byte that a node syncs every 5 s is timed. If three in a row take half a second more than three times what its peers' take, the node sets itself aside.
  It is not judged during a backlog, which keeps any disk busy.

In the same trial the worst lag was then 5.5 s, and status named the node. `test_a_slow_node_and_no_other_is_set_aside_until_it_recovers` and
`test_syncs_that_wait_hold_up_no_read` show it.

A processor that is only slow is still not set aside. It costs time, and [its seat drops out](hung-analysis-failed-a-range.md) before it can fail a range.
