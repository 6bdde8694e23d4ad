# One unreadable version blocked every later webhook call

**Found by** the tester of clients, a model, by reading the code. No call was made for later versions, and the webhook
showed no trouble.

**Cause.** The error left the pass before anything was noted.

**Fix.** The version waits in the list like a failed call, is reported as the trouble, and is read again until it
expires.

**Test.** `test_a_version_that_cannot_be_read_is_reported_and_holds_up_no_later_call` in
`tests/casework/test_lasting_verdicts.py`.
