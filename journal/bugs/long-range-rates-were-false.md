# A long range's keyword rates were false

**Found by** the tester of central runs, a model. A keyword in 11% of the members' messages was said to be in 85%.

**Cause.** The rate was the mean over only those parts whose find showed the word.

**Fix.** Rates are counted over the whole range, by the code that counts them for a short one, in the pass that [counts
the acts again](long-range-counted-acts-twice.md).

**Test.** `test_a_long_ranges_counts_and_rates_are_those_of_the_messages` in `tests/detector/test_long_range.py`.
