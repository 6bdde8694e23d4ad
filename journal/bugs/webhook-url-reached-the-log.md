# A webhook's secret URL reached the log

**Found by** a tester, a model. A receiver answered with something that was not HTTP, and the node logged the whole URL.

**Cause.** The HTTP library's error quotes the URL and the receiver's bytes. That text became the webhook's trouble, and
the trouble was logged.

**Fix.** The log has only the webhook's id, whatever the trouble says, since one that an earlier release stored may quote
the URL too. Only admins can read the trouble, and they can read the URL anyway.

**Also looked at.** Status and metrics have only the id. The audit log has the call that added the URL, and is for admins
alone. A token did not reach a log, an answer or the audit log from a malformed header or a query string, nor a client's
error when its server did not speak HTTP.

**Cost.** The reason for a failure is no longer in the log. `shoal webhook list` has it.

**Test.** `test_a_failing_webhooks_url_stays_out_of_the_log_and_status_names_it_after_a_restart` in
`tests/casework/test_webhooks.py`.
