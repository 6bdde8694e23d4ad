# Status forgot a failing webhook at a restart

**Found by** a tester, a model. Shortly after a restart, status was healthy while a receiver still hung.

**Cause.** The sender noted a failure only in memory, and only at the end of a pass, which takes up to 30 s if calls hang.

**Fix.** A sender takes the trouble that is in the ledger before its first call, and notes a failed call at once. What is
left is the few reads of the ledger between a node's start and its first pass.

**Test.** `test_a_failing_webhooks_url_stays_out_of_the_log_and_status_names_it_after_a_restart` in
`tests/casework/test_webhooks.py`.
