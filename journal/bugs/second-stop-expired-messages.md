# On one machine, a second long stop expired the messages from before the first

**Found by** a model that tested the core. With a retention of 100 s, messages were gone after the cluster had run for 70 s.

**Cause.** Only outages that had ended within one retention were doubted, and a later outage counted towards that.

**Fix.** A message's life is counted back through the time between all long outages.

**Test.** `test_on_one_machine_no_long_stop_counts_towards_a_messages_life` in `tests/windows/test_calendar.py`.
