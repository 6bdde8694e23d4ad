# A look-up missed the ranges that a person spent under a guest name

**Found by** the tester of clients, a model. A member who left their name for one period and took it back was not found
in that period's version or case.

**Cause.** That version calls them `NAME (until T)`, and only today's name and the bare name were searched.

**Fix.** A person is searched under that form too.

**Test.** `test_a_look_up_finds_a_person_in_the_ranges_that_they_spent_under_a_guest_name` in
`tests/casework/test_lasting_verdicts.py`.
