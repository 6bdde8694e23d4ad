# Refused events held up verdicts

**Found by** two models, which tested the connectors and read the design of release 0.6.0.

- A receiver was down for 20 s, and then refused three large alerts. A verdict from the outage was not tried again in over 160 s.
- A receiver refused one slot's matches. Once 5,000 later matches waited behind those, no verdict came at all.

**Cause.** All repeats shared one pause of up to a minute, and the event with the fewest tries got each turn. So every newer refused event first had to catch up with the verdict's count. And the sender stopped reading the log of events when its one list was full.

**Fix.** Each event has its own pause, and the one that has been due longest goes first. Repeats that fail are up to five seconds apart, so that thousands are no flood, and verdicts have such gaps of their own.

Matches no longer count against the room for other events. When 5,000 wait, a watch that has one waiting gets its own place in the log, and the sender reads on. That place is not used until an upgrade is finished, since a sender of release 0.6.0 would drop it.

**What it costs.** A receiver that refuses many events gets about 15 repeats a minute, where it got one.

**What is left.** 5,000 refused alerts still hold up later alerts, and 5,000 refused verdicts all later events.

**Test.** `tests/casework/events/test_turns.py`, and `test_refused_matches_hold_up_no_other_subject_and_all_come_once_in_order` in `test_log.py` beside it.

**The first fix starved the other way.** A tester showed that with eight verdicts failing with 500, an alert that had failed once was never repeated, since a receiver that seems down gets one call every 15 s. Verdicts' repeats and the others' now take turns. `test_an_alert_that_failed_once_is_repeated_although_verdicts_keep_failing` shows it.
