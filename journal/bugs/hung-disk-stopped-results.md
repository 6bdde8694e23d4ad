# One hung disk stopped every result

The tester of the record, a model, blocked `fsync` on one node, as a lost network volume does. Within a minute every thread of that node was
waiting. Its loop still answered, so it kept its seat, and as lead it told every stand-in that it was at work. Results stopped for good.

A time limit on each step would have to be long enough for the largest, and would not say which node to blame. Stopping the node would need
somebody to start it again. So a node now syncs one byte every 5 s, and if that takes 20 s its loop waits for it too. It is then a paused node,
which every part of the protocol copes with, and it carries on by itself when the disk comes back.

`test_a_node_whose_disk_hangs_is_passed_over_until_the_disk_comes_back` shows it. A disk that is only slow still goes unnoticed.
