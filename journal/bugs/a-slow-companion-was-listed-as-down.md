# On a split's smaller side, a slow companion was listed as down

**Found by** a model that ran the tests while freezing processes at random. A node that was half a second late was listed as down in ten answers of ten, and a test of the split failed for it.

**Cause.** Status gives a node that the calendar lists as away only a quarter of a second, so that dead nodes hold nobody up. On the smaller side of a split, all the running companions are listed as away.

**Fix.** A node that stands aside gives every node the ordinary time. A node that has just come back, and has not yet struck out its mark, still gets only the quarter second from the others.

**Test.** `test_the_smaller_side_of_a_split_says_so_and_sends_its_clients_to_the_larger` in `tests/cluster/test_view.py`, which now delays a companion.
