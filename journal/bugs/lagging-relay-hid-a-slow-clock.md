# A relay with a varying lag hid another's slow clock

**Found by** the tester of the core, a model.

**Cause.** A result kept the 64 largest errors, silently. A lagging relay has another error for each message.

**Fix.** A finding is a run of errors, from least to most. The limit is now in bytes, fast clocks may fill only half of it, and `coverage.clocks_capped` says when it is met.
Far clocks had a silent limit of four errors a range, which is gone. Of the 16 that the head keeps, each different error now comes before any repeat.

**Tests.** `test_every_error_is_kept_however_the_stamps_are_split`, `test_lagging_relays_leave_room_for_a_slow_clock_and_the_cap_is_reported` and
`test_many_relays_in_one_wrong_zone_leave_room_for_another_zone`. The first replaces a test that demanded the old limit.
