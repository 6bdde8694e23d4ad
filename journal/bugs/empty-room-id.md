# An empty id hid the room's name

**Found by** the tester of the fixes to feeds and files. A row with `channel` filled and `chat_id` null had no room.
Release 0.3.0 gave it the channel.

**Cause.** The id had become the better place for a room, and the place was chosen for the whole file.

**Fix.** A row that leaves the best place empty goes by the room's name.

**Test.** `test_a_row_with_an_empty_id_for_its_room_goes_by_the_rooms_name` in `tests/records/test_exports.py`.

The same tester showed that an export which 0.3.0 sent by its rooms' names counts again when it is sent by their ids.
That is still open, and the changelog has the upgrade step.
