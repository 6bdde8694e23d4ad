# After one overlap, each IRC connection was a new person

The tester of clients, a model, found it. A client reconnected before its old connection had gone. Its next five connections were
five people.

**Cause.** An address that had ever had two connections stayed shared for a day, and there a mask that had been worn before always
meant a new person.

**Fix.** People are now kept apart from connections. One who returns under their last mask is who they were, and a connection that
is alone is whoever has the address. An address counts as shared only once a clone has spoken from it.

**Test.** `test_one_overlapping_reconnect_makes_no_new_people` in tests/feeds/test_speakers.py.

**Cost and limits.** If both connections speak while they overlap, they are two people, as two members of a household would be.
