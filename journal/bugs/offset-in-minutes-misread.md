# An offset in minutes was read as hours and minutes

**Found by** the tester of clients, a model. With `--map ts=when+offset`, the cell `-300` moved a time by three hours and not by five, with no note.

**Cause.** An offset could have one digit of hours and two of minutes, with no colon.

**Fix.** Three digits have two readings, so the row is rejected with the cause. After `UTC` or `GMT` they are still hours and minutes.

**Test.** `test_an_offset_that_may_be_in_minutes_is_rejected` in tests/records/test_exports.py.

**Cost and limits.** A bare `+530` that means India's zone must now be written `+05:30` or `+0530`.
