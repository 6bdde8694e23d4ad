# A look-up by user missed kept cases

**Found by** the tester of clients, a model. It missed the case of a member who had since left, any case by nick, and
cases of very large groups.

**Cause.** It searched the ledger's sample of each ruled group's newest members, and not the cases.

**Fix.** It reads the cases themselves, once each, and keeps the hashes of their members' names and nicks. A case that
cannot be read is listed in `unreadable_cases`, and the command then exits with 1.

**Test.** `test_each_verdict_keeps_what_was_seen_and_a_look_up_finds_every_case_of_a_person` in
`tests/casework/test_lasting_verdicts.py`.

**Cost.** A node's first look-up by user fetches every kept case.
