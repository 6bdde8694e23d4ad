# A second verdict on one version kept no case

**Found by** the tester of clients, a model. Three members were taken off the allowlist between two verdicts, and their
24 messages were gone after expiry. The tester also noted that only the standing verdict's case was retried, and that a
case made in an outage stayed partial.

**Cause.** Any case of the same version counted as done.

**Fix.** Each verdict builds its case, and keeps it unless the last one of that result has all of its members, messages
and windows. The minutely pass covers every verdict since the last withdrawal, and keeps a further case at each new
version while windows are missing.

**Test.** `test_each_verdict_keeps_what_was_seen_and_a_look_up_finds_every_case_of_a_person` in
`tests/casework/test_lasting_verdicts.py`.
