# A slow relay that was too small for the sample gave messages its time

**Found by** the tester of the fixes to counting, a model. It came with [the marks](copies-named-no-relay.md).

**How it showed.** Two relays on one host were 40 s slow in heavy traffic. The small one had no stamps, and all 40 of its messages were
listed 40 s early. Release 0.3.0 had them right.

**The cause.** A marked copy could be blamed only on its own relay's findings, and the small relay had none.

**The fix** (`_slow_unstamped` in `identity/same_message.py`). Where the text is the same and neither mark accounts for the gap, a
steady error of another relay does. That is a guess, but a narrow one: it merges nothing, and only picks the time among sure copies.
Relays share errors often, through a host or a zone. Three of the 40 are still early, as they were before the marks.

A vote by marks would need no guess. It cannot be had, because right copies merge into one record, and so show no majority.

**Test.** `test_a_relay_too_small_to_be_sampled_gives_way_if_it_shares_a_steady_error` in tests/identity/test_marks.py.

**The cost.** A small relay with no finding that is fast by just another's slowness gives its time to the messages that it saw.
