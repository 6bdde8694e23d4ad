# A group's first case, and a new one, could be deleted

**Found by** the tester of clients, a model. With over 20 verdicts that were not in the order of their ranges, the cases
of the first and of the standing verdict were gone.

**Cause.** The cases to drop were chosen by range.

**Fix.** They are chosen by the order in which they were kept.

**Test.** `test_a_group_keeps_its_first_case_and_its_newest_whatever_their_ranges` in
`tests/casework/test_lasting_verdicts.py`.
