# A reissue hid the kept case

**Found by** the tester of clients, a model. One unrelated late line reissued a ruled group's range. After expiry the
newest version's evidence gave 410, and its case file had no messages.

**Cause.** A kept case was matched by its version's number alone. A later verdict on the reissue also kept a case with
no messages, which then hid the whole one.

**Fix.** If the named source has no case with messages, any case of the same group and range that has them stands in.
The version must hold the group.

**Test.** `test_a_kept_case_stands_in_for_the_expired_messages_of_a_reissue` in
`tests/casework/test_lasting_verdicts.py`.
