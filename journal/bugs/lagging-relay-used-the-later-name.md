# A lagging relay's copy under a person's later name counted as a stranger's

**Found by** a model that tried a lead from the tests of counting.

**How it showed.** A relay stamped lines 40 s late, and named their speakers as they were called by then. Twenty people renamed within that time. A query and a long result both counted 80 messages of 40 people, and not 60 of 20.

**Cause.** The relay's measured error was taken off before the name was resolved. That is right for a fast clock. It put this copy before the rename, when the name was not yet the person's.

**Fix.** Whoever had the name at the copy's own stamp may claim it, as either holder may claim a line within 2 s of a rename. The claim holds only if other relays report the same message under another of that person's names.

**Test.** `test_a_person_stays_one_if_only_a_lagging_relay_has_a_whole_text_and_their_later_name` in `tests/long/test_odd_copies.py`.
