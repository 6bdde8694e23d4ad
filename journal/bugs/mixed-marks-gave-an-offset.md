# A time with mixed marks was given an offset

**Found by** the developer who [rejected dotted times](dotted-time-lost-its-minutes.md), a model.

**Cause.** ISO 8601 reads what follows the dash in `21-05:10` or `21:05-20` as an offset.

**Fix.** Both are rejected. `21:05-10` is still read by the standard, since it is a usual way to write a time in a real zone.

**Test.** `test_a_time_that_mixes_its_marks_is_not_given_an_offset` in tests/records/test_two_readings.py.
