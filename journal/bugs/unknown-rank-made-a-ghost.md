# An unknown rank made a second connection

**Found by** a model that tested clients and feeds. An operator marked with `*` counted anew at each reconnect.

**Cause.** Only a fixed set of prefixes was taken off the names of a room's members.

**Fix.** Those in the server's `PREFIX` are taken off too.

**Test.** `test_a_rank_that_the_server_announces_is_no_part_of_a_name` in tests/feeds/test_connections.py.
