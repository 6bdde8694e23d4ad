# A stalled IRC server merged or split people

**Found by** a model that tested clients and feeds. After a stall of some seconds, ten people counted as five, or as twenty.

**Cause.** A server stamps all that waited with one time. A person's new key then pointed to a nick at the instant at which another took it. And a message could take an earlier copy's time, which lay before its alias.

**Fix.** Lines of different speakers at one address get different times, and a new key points to a mask that its person still wears. The first alias of somebody who is alone at an address starts 2 s early, unless its slot has closed.

**Test.** `test_a_nick_that_passes_on_within_one_stamp_joins_nobody` and the test after it, in tests/feeds/test_connections.py.
