# Granting an appeal hid everybody's evidence

**Found by** a model that tested appeals. An exception that was given after the messages had expired kept an empty case, and exports then gave that one.

**Cause.** A call that named no source took the newest case, and fell back only to another of the same range.

**Fix.** It takes the newest case that has messages, and for one member's evidence the newest that has that member. `shoal export` says how many other cases there are. Where `shoal group` has no messages to show, it says that `--kept` has some.

**Test.** `test_an_appeal_after_the_messages_have_expired_hides_no_evidence` and `test_a_later_case_hides_no_earlier_member` in `tests/casework/test_last_evidence.py`.
