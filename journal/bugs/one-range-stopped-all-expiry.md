# One uncounted range stopped all expiry

**Found by** a model that read what the project admits. A range that kept failing, or a window whose nodes stayed away, kept every later
message on the disks, until they filled and the cluster refused records.

**Cause.** One number, the floor, said what is kept.

**Fix.** The calendar also lists [held stretches](../held-ranges.md) below the floor. A search for twins that has not ended no longer keeps
what an admin has given up, either.

**Test.** `test_messages_after_a_range_that_always_fails_expire`, which was expected to fail, and `test_held_ranges.py` in `tests/refresh` and `tests/cluster`.

**Cost.** It needs level 6. A later range that lacks only the missing window's aliases, or looks back at it, expires without a reissue.
