# Different rooms were merged under a workspace's name or a medium

**Found by** the tester of the fixes to feeds and files, a model. A flood in two rooms counted 100 of its 200 messages in three kinds of export.

**Cause.** Any outer `name` came before the room in the path. And [a bare `channel` displaced an id](other-ids-taken-for-rooms.md), though it
may say only `web` or `whatsapp`.

**Fix.** The path comes before an outer object. An outer bare `name` or `channel` counts only in an item of an array, such as a list of rooms.
A bare `channel` displaces no id. Where a document's `id` and `name` are the export's own, the room is the one that it names apart.

**Test.** `test_an_outer_name_that_may_be_a_workspaces_is_no_room` in tests/records/test_exports.py, and the two after it.

**Cost and limits.** `{"id": 11, "name": "Support", "channel": "web"}` and `{"id": 7, "name": "Weekly", "channel": "general"}` have one form, and so
have rows whose `chat_id` is a room's or their own. The id is taken, because standard error then says so, while merged rooms pass unseen.

A bare `channel` that starts with `#` is no medium, so it is the room in both forms. For such rows that is what 0.3.0 read.
`test_a_bare_channel_that_is_marked_as_a_room_is_the_room` shows it. Without that mark the two forms still cannot be told apart.
