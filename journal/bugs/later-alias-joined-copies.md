# A message counted in two periods when its alias came just after the first

**Found by** the tester of the record, a model. A cut copy lay just before a period's end, and the whole one just after it, under a name that was given in between.

**Cause.** A range looked ahead for copies, but dropped every alias from its end on. So only the second range knew that both copies were one person's.

**Fix.** A range keeps the later aliases that give a name. It still drops later freeings, and calls people what they were called just before its end.

**Test.** `test_a_copy_gives_way_to_one_under_a_name_that_is_given_just_after_the_range`.
