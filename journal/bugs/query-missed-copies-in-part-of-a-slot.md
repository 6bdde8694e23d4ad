# A query that ended inside a slot counted a far clock's copies

**Found by** the tester of the record, a model. With a relay an hour slow, a query of 90 minutes counted 396 messages for 368.

**Cause.** The stretches in which to seek the right copies left out each slot that the query's look-ahead touched. The look-ahead itself ended inside its last slot, so the rest of that slot was in neither.

**Fix.** Only slots that the range reads in full are left out, at either end.

**Test.** `test_a_range_that_ends_inside_a_slot_seeks_copies_in_the_rest_of_its_last`.
