# A listener vouched for rooms that it did not hear

**Found by** a model that tested clients and feeds. After a kick, or in a new room's first seconds, a relay was complete with 1 of 51 messages.

**Cause.** Only a trouble that makes status unhealthy ended the listener's run, and a ping's answer vouched for rooms that no list had shown yet.

**Fix.** The run ends whenever a known room is not joined. Without `--rooms` the listener vouches only up to its last list, and asks for one as each slot ends. A network with a locked room is therefore never complete without `--rooms`.

**Test.** `test_a_listener_does_not_hear_all_while_it_is_out_of_a_room_in_use` in tests/feeds/test_session.py.
