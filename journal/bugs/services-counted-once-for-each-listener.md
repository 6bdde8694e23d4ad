# A service's line counted once for each listener

**Found by** a model that tested clients and feeds. With two listeners, 20 lines of a linked server with no ids counted as 40.

**Cause.** Each InspIRCd makes up an id for a line that arrives without one.

**Fix.** If the id is the server's own and WHOIS puts the sender on another server, the listener makes an id from the line and its minute. A line that two servers stamp in different minutes, or whose sender has quit before the answer, still counts twice.

**Test.** `test_listeners_agree_on_the_id_of_a_line_that_came_without_one` in tests/feeds/test_connections.py.
