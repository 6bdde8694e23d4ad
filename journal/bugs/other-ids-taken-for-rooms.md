# The id of a message or of an export was taken for a room

**Found by** the tester of the fixes to feeds and files, a model, as a lead. Rows whose `chat_id` was their own each had a room to
themselves. Two exports of one channel that each had an `id` and a title counted twice. Release 0.3.0 did neither.

**Cause.** [Rooms came to be known by their ids](room-known-by-name.md), and these two names need not be a room's.

**Fix.** `chat_id` goes before a room's name only in a row that has another id of its own. A document's bare `id` counts only if
nothing but the bare `name` beside it names the room. Otherwise the room is what 0.3.0 took.

**Test.** `test_a_chat_id_that_may_be_the_messages_own_does_not_displace_the_rooms_name` in tests/records/test_exports.py, and the one after it.

**Cost and limits.** A document with only `id` and `name` has the form of Telegram's, and is read so. The note says which id was taken.
The fix was [narrowed later](rooms-merged-by-outer-names.md).
