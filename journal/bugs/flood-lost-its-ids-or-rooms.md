# A flood was counted short when an export's ids or rooms were misread

**Found by** the tester of clients, a model. Of 200 messages, 1 was counted where every id in a CSV was `NULL`. Twenty were counted where ten
rooms numbered their messages separately, and each kept them in an object called `history`.

**Cause.** `NULL` was taken for an id, so equal texts were copies. A room counted only in the very object that held the messages.

**Fix.** The words that databases, R and pandas write for an empty cell are no id. An object that names no room hands its messages to the
object whose member it is. An array's items do not, since the name above them is a server's more often than a room's.

**Test.** `test_a_tables_word_for_no_id_is_no_id` in tests/records/test_exports.py, and the one after it.

**Cost and limits.** Such rows get other ids or rooms than 0.3.0 gave them, and the changelog has the step. A user who is called `NULL` stays a user.
