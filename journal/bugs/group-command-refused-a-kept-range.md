# `shoal group --from --to` failed when a kept case stood in

**Found by** the tester of clients, a model, by reading the code. It got 400.

**Cause.** It added the case's version to the range that was given, and the API takes only one of them.

**Fix.** It pins the version only when no source was given.

**Test.** `test_each_verdict_keeps_what_was_seen_and_a_look_up_finds_every_case_of_a_person` in
`tests/casework/test_lasting_verdicts.py`.
