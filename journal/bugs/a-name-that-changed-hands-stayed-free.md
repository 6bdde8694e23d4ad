# A name that changes hands stays free, if two relays are between one and two seconds apart

**Open. Found by** a model, in the test for [another bug](a-renames-later-report-outlived-its-first.md). It was not tried on a
cluster. One person leaves a name at the instant that another takes it, and a second relay reports both 1.5 s later. The taker's
lines then go to a stranger. Gaps of 0.6, 30 and 59 s give the right person.

**Cause**, from reading `_sent_events` in `identity/events.py`. A freeing is a repeat for one second, and a giving for two. So the
second freeing stands, and the giving that came with it is dropped.

**What is left to try.** Keep a repeated giving whose instant has a freeing that stands. No fix was tried, for want of time. It
changes the events that checkpoints hold.

**Test.** `test_a_name_changes_hands_at_one_instant_on_relays_that_are_between_one_and_two_seconds_apart` in
`tests/identity/test_open_bugs.py`, a strict expected failure.
