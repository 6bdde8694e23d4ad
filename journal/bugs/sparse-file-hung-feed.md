# A sparse file beside the log hung a feed

**Found by** the tester of clients, a model. Beside a `lastlog` of 467 GB, nearly all of it a hole, `send --follow` sent nothing and ignored SIGTERM.

**Cause.** The feed looks at the start of every file in the folder, to find a rotated log under any name. It passes over leading zeros, and read every one.

**Fix.** It asks the file system where the next data is. A bound on the zeros would have lost a large log that was truncated under a writer that does not append.

**Test.** `test_a_sparse_file_beside_the_log_does_not_hold_it_up` in tests/feeds/test_follow.py.

**Cost and limits.** Zeros that are really stored, or compressed, are still read.
