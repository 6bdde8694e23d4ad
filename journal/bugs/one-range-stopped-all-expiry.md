# One uncounted range stopped all expiry

**Found by** a model that read what the project admits. A range that kept failing, or a window whose nodes stayed away, kept every later
message on the disks, until they filled and the cluster refused records.

**Cause.** One number, the floor, said what is kept.

**Fix.** The calendar also lists [held stretches](../held-ranges.md) below the floor. A search for twins that has not ended no longer keeps
what an admin has given up, either.

**Test.** `test_messages_after_a_range_that_always_fails_expire`, which was expected to fail, and `test_held_ranges.py` in `tests/refresh` and `tests/cluster`.

**Cost.** It needs level 6. A later range that lacks only the missing window's aliases, or looks back at it, expires without a reissue.

## The fix let unreadable late messages expire

**Found by** the tester of this fix, a model. A held range's late messages were in a file that gave read errors. After the hour's wait they were deleted, and the range counted 10 of 50.

**Cause.** The lead asked whether a missing window may come back only if its own slot was kept. But a late part outlasts the window that took it.

**Fix.** It asks of every window from the oldest kept slot on. The search for twins had the same mistake, and now also reads the later windows that may have a held range's messages.

**Test.** `test_late_messages_that_cannot_be_read_stay_after_the_window_that_took_them_has_expired` in `tests/refresh/test_held_ranges.py`. The change to the search has no test of its own.
