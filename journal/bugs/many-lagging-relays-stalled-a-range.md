# Hundreds of lagging relays stalled a range

**Found by** the tester of counting, a model, in the first version of [stored findings](../clocks-are-found-once.md). Each of 400 relays was sometimes a few seconds late, and 1,500 people renamed.

**Cause.** The old limit of 64 errors had also bounded the work. Each alias was now tried against every finding, and for each of those against every finding again.

**Fix.** A stamped copy looks up only its own relays' findings. Everything else goes by bands, in which three findings stand for any number that overlap.

**Test.** `test_hundreds_of_lagging_relays_cost_no_more_than_a_few`.
