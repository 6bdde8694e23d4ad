# A room that said who made it and when was refused

**Found by** the tester of the fixes to feeds and files, a model. Rooms with `created_at`, `user_id` and `posts` were taken for messages that
lack a text. Release 0.3.0 read them.

**Cause.** An object with two of a message's fields was searched only under the usual names for arrays, so that its quotations would not count.

**Fix.** It is also searched under `posts`, `entries`, `chats`, `lines` and `events`.

**Test.** `test_a_room_that_says_who_made_it_and_when_is_no_message` in tests/records/test_exports.py.

**What lost.** Taking any such object with a `name` for a room counted the forwards of a picture that gave its sender's name.
So under other names for the array, these rooms are still refused.
