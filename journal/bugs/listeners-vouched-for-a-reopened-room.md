# Two listeners vouched for a room that had reopened without them

**Found by** a model that tested the clients.

**How it showed.** Both left a deserted room at once. Somebody opened it again and spoke, and both relays were complete with 1 of 51 messages.

**Cause.** Each had noted that the other stayed behind, and for 30 seconds took one member of that room for the other listener.

**Fix.** The note goes as soon as a list lacks the room. While a list shows the room with no more members than that, the listener vouches for no later time.

**Test.** `test_a_room_that_it_left_to_another_listener_is_in_doubt_until_it_closes_and_is_then_new` in `tests/feeds/test_session.py`.
