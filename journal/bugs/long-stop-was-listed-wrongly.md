# The only machine listed its long stop wrongly

**Found by** the tester of the record, a model. After a long stop, a cluster on one machine was sent only backlog for 45 s. Part of the
stop was shown as sealed and empty, and the 45 s were listed as an outage.

**Cause.** Until a leap is believed, slots close by a time that is held back. The heartbeat used that time too. It crept through the stop
in steps too small to list, and the jump to the present was then listed whole.

**Fix.** The heartbeat of a machine that began with a leap goes by its own clock, so the stop is listed once and at once. That can be
undone: if the heartbeat turns out to be ahead of the clock, the part of the outage that has not closed is taken back.

**Test.** `test_the_only_machine_lists_its_long_stop_and_no_more_while_it_is_sent_only_backlog` in `tests/windows/test_wrong_clocks.py`.

**Cost.** While a clock is wrong, status lists an outage that ends in the future.
