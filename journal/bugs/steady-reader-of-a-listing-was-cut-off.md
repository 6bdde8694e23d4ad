# A steady reader of a listing was cut off

The tester of load, a model, read a listing at 8 KiB/s, and the node reset the connection after about 70 s.

Each write had a minute to drain. But the system's send buffer grows to 4 MiB and takes more only when a third of it has gone, so
the real least rate was over 1 MiB a minute. The node now counts the bytes in that buffer too, and the minute starts again whenever
the count moves. The sweep of idle connections uses the same count. It costs a timer for each 64 KiB, and a system call every 5 s
while a write waits. Only Linux gives the count. The reader's system reports progress in steps, so the manual no longer names a rate.

`test_a_listing_is_not_cut_off_while_it_is_read_slowly` failed before the change.
