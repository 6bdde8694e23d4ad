# A row's second place for its room was used too late

**Found by** the tester of clients, a model. Replies to a row with a null `chat_id` had no room, and counted twice. An unused column
that a spreadsheet had rounded got every row rejected. Release 0.3.0 did neither.

**Cause.** The choice between the two places was made last, after rooms were inherited and cells were checked.

**Fix.** It is made as soon as a row's fields are picked.

**Test.** `test_a_rows_own_room_is_settled_before_any_other_is_given` in tests/records/test_exports.py.

The same order gave such rows their document's name in place of their own room, which made a flood in ten rooms count as one room's.
