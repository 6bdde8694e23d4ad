# A thousand rotated logs ended a feed at every start

**Found by** the tester of clients, a model. Beside 1,099 rotated files, and with the usual soft limit of 1,024 open files, `send --follow` exited and sent nothing.

**Cause.** The feed keeps each rotated file open, and never raised its limit as the nodes do.

**Fix.** It raises the limit to the hard one, or to 65,536.

**Test.** `test_a_log_is_followed_beside_more_rotated_files_than_a_process_may_open_at_first` in tests/feeds/test_follow.py.

**Cost and limits.** The hard limit must still exceed the number of rotated files. Closing finished ones was not built. The feed knows a file by its inode,
which a new log can be given once the old one is closed and deleted.
