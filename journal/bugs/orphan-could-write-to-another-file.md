# A cancelled child could write to another file

A tester, a model, found this by reading, and nobody saw it happen. A child writes a table through `/proc/PID/fd/N`. When its task is cancelled,
the node closes that file at once, but the child is killed a moment later. If the number had been used again by then, the child would append
its table to whatever had it, which could be a database.

The child now checks the inode of what it has opened before it writes.
`test_a_child_does_not_write_to_the_file_that_has_taken_a_closed_ones_number` shows it.
