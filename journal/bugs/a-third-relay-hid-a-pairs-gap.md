# One line from a third relay hid the gap between two others

**Found by** the tester of the fixes to counting, a model.

**How it showed.** Two relays heard a room. One was 20 s ahead and cut its texts. A third relay sent one line in another room, and 601
messages counted as 801.

**The cause.** [A gap between two relays](two-relays-cut-copies.md) was dropped as soon as any third relay had a stamp, although that
one shared no message with them and could decide nothing. A test even asked for this.

**The fix** (`identity/vote.py`). The gap is cast only for messages that no third relay stamped. It is dropped if a majority has voted
against either relay. In a larger network it is also dropped if both are in time with somebody, since hundreds of pairs that lag now and
then would fill the room for findings.

**What failed.** My first rule dropped a gap only for a relay that had lost a vote on whole texts. A drawn network then counted seven
messages twice, and I blamed the relay that cuts every text. Tightening the vote did not help. The right relays' records had come a period
late, so the gaps were stored before any majority existed. A stored gap now gives way wherever either relay has been outvoted.

**Tests.** `test_relays_of_other_rooms_change_nothing` in tests/identity/test_two_relays.py. `test_a_third_relay_leaves_it_to_the_majority`
now has a third relay that sees the pair's messages, and asks for the finding by name.

**The cost.** A range with such a pair takes one more hop between its seats.

**A regression.** The tester of this fix, a model, showed that where relays share the load, edits were taken for gaps, and 31 of 300 were lost.
Among three relays or more, a gap now needs two messages with the same text (`test_edits_that_several_right_relays_share_out_all_count`).
One late stamp in another room still switches the fix off, and a test is expected to fail for that.
