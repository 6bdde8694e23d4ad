# Reasons were true of other people than the members

**Found by** a model that tested evidence, as an analyst would use it.

**How it showed.** "Each member posts this about 6 times" stood over 30 members of whom 22 posted once. Another reason counted a quoter who had been left out.

**Cause.** Reasons were worded from the features that the judge saw, which are those of the first part, before bystanders leave.

**Fix.** One more round of sums measures each final group, and its reasons and busiest rooms come from that. A query does so over its whole range. One that is too large to hold would need a fourth reading, so its reasons say which part they are true of. Two features that describe the search, and not the messages, are no longer given as a group's reasons.

**Test.** `test_the_figures_from_which_reasons_are_chosen_are_true` in `tests/detector/test_true_reasons.py`.
