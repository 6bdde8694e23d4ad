# One hanging webhook call held up later groups

**Found by** the tester of clients, a model. With eleven versions waiting, a new group was posted after 111 s.

**Cause.** Each version was followed by a retry of the failed calls, and each retry took its 10 s.

**Fix.** A failed call is repeated only once every version has been looked at. A new group can still wait for a call
that is under way, and for the pause between retries.

**Test.** `test_a_call_that_has_failed_is_not_repeated_ahead_of_versions_that_wait` in
`tests/casework/test_lasting_verdicts.py`.
