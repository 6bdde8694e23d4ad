# The mark of a relay that had been slow took edits for copies

**Found by** the tester of the fixes to counting, a model. It came with [the marks](copies-named-no-relay.md).

**How it showed.** A relay was 5 s slow for two minutes. In heavy traffic minutes later, 21 of 100 edits that came 4 to 6 s after their
first text were not counted.

**The cause.** A slow relay's mark was taken for a full set of stamps, on the belief that it is never on a right copy. But a finding
reaches a horizon past its evidence, so it is.

**The fix** (`identity/same_message.py`). With no stamp, another text is taken for a slow relay's copy only if that relay has been seen
to alter texts, as before there were marks.

**Test.** `test_an_edit_counts_though_its_first_text_has_the_mark_of_a_relay_that_was_slow_and_alters_nothing` in tests/identity/test_marks.py.

**The cost.** In heavy traffic, a whole text that only a slow relay has counts twice beside a right relay's cut one. Those two records
are also what a shortening edit leaves just after the clock is corrected.

The tester of this fix, a model, found a second cost: a slow relay that cuts too few texts for the sample has them counted twice. Findings
would have to keep the times that were really seen. That was not built.
