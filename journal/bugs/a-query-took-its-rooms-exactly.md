# A query took its rooms exactly

**Found by** a model that tested the console. A room without its `#` had no messages.

**Cause.** Only searches and rules tried other spellings.

**Fix.** A room that has no message is read as a search reads it. If that finds another, the query is run again.

**Test.** `test_a_query_understands_a_room_without_its_mark` in `tests/node/test_console_names.py`.
