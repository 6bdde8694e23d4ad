# A verdict inside a room passed to a larger group

**Found by** the tester of clients, a model. A verdict on five people in one room was shown on a later group of 14, and
no webhook was called.

**Cause.** The ruled members were stored without keywords so that they would not match by containment, but five of 14
also pass the test of likeness.

**Fix.** Such an entry matches only exactly the same members, until a version has reported them as a group. New entries
say that they are of this kind in a trailing field that release 0.3.0 passes over. Older ones are known by having no
keywords and no version.

**Test.** `test_a_verdict_inside_a_room_does_not_pass_to_a_larger_group` in `tests/casework/test_lasting_verdicts.py`.
