# A file capability hid a node's files from its children

A model that tested Shoal's assumptions about its machines gave Python the capability to bind low ports. Linux then gives `/proc/PID/fd` to root, so no child could open a table, and no result came.

The node now makes itself dumpable again, as any other node is. Passing each file over a socket would have touched every task.

`test_children_can_read_the_files_of_a_process_that_linux_hides_as_it_does_one_with_a_capability` shows it.
