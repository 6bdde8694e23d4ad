# A fast start expired the only machine's messages

**Found by** us, in [the fix for one fast clock](one-fast-clock-expired-everything.md). A cluster on one machine starts with its clock days
ahead. If its feed shares that clock, or it idles, it believes the leap, and every message expired.

**Cause.** Closing and expiry went by one belief. The cluster must believe a long stop to give results again, but need not delete anything for that.

**Fix.** A long outage that only one clock has seen does not age messages or results, until one `--retain` after its end
(`Page.aged_to`). They stay readable for as much running time as they had left. If the clock is then corrected, the calendar stands still, and so does expiry.

**What cannot be fixed.** A true stop of three days and a clock that is three days fast give the same inputs, and the first needs results for
the present. Those versions cannot be taken back. So after the correction, live records get 503 until time has caught up. That test is expected to fail.

Saving those records as late ones would not help. They would wait in a window that closes only when time has caught up. Closing it sooner would
publish still more ranges of the future, and `latest` may never go back to the present.

**Test.** `test_the_only_machine_keeps_its_messages_for_their_life_when_it_starts_fast_and_so_does_its_feed` in `tests/windows/test_wrong_clocks.py`.

**Cost.** After a true long stop of a cluster on one machine, messages can be read for up to one `--retain` more.
