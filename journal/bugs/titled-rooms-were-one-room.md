# Rooms with an id and a title were one room

**Found by** a tester, a model. A list of `{"id", "title", "messages"}` gave every message the empty room, without a word.

**Cause.** A bare `id` counted only beside a `name`.

**Fix.** An item of a list that has an `id` and a `title` is a room, if nothing else gives one. Standard error says so.

**Rejected.** Treating `title` just like `name` would put the threads of `#general.json` in rooms of their own. An outermost
object is left alone, since its id may be the export's.

**Test.** `test_listed_rooms_with_a_title_are_known_by_their_ids_if_nothing_else_names_them` in
`tests/records/test_exports.py`.

**Undone.** The tester of the readers, a model, showed that a message which a titled thread repeats then counted twice, as it had not in
0.3.0. The test above is now expected to fail, and `test_a_message_that_a_titled_thread_repeats_is_in_one_room` guards the other side.
