# A second crew inherited the first one's id and verdict

**Found by** us, and admitted in the manual. Crew B began to say the words of crew A, which had a verdict. One range reported
both as one group, and in the next B alone had A's id.

**Cause.** A group was matched with its last members, whoever those were.

**Wrong guess.** We first gave up, because a campaign that recruits new accounts and then retires its old ones gives exactly the
same results. It does, but the two mistakes are not equal: one labels strangers, and the other only asks an analyst for a look.

**Fix.** Members who came as a whole crew, while the earlier ones stayed, cannot carry the id by themselves until a verdict has
been given on them too. Accounts that are replaced as they go still pass it on. A benign verdict also lapses once its group has doubled.

**Cost.** That campaign comes back as a new group. Only 32 ranges of a group are remembered, so crews that have acted together for
longer count as one.

**Test.** `test_a_crew_that_was_once_reported_with_another_does_not_take_its_id` and the two after it in `tests/refresh/test_tracking.py`.
