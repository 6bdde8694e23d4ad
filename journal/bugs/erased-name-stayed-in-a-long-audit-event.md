# An erased name stayed in an audit event that had been cut short

**Found by** the tester of the operator's tools, a model, with a long Russian reason and with a name at the start of a line.

**Cause.** A string that was cut no longer decoded as JSON, so it was masked with its escapes still in it.

**Fix.** Every string's escapes are read by themselves, whether or not the string is whole. New events are also cut between
words, since half of a name matches no hash.

**Test.** `test_no_part_of_a_name_stays_in_a_body_that_was_cut_short` in `tests/erasure/test_holders.py`.
