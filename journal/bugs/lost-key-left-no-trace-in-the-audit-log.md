# The audit log passed for whole after its key was lost

**Found by** the developers, who listed it as known. Once no node had the ledger's key, the events that were not packed yet read as absent, and so did unsent ones.

**Cause.** Only verdicts, rules, watches, webhooks and the allowlist failed for want of their key. The audit log must go on, or no answer could.

**Fix.** The write that names the new key also adds a `LOST` event, which tells of both. Unsent events need a webhook, so status fails for those already.

**Test.** `test_the_audit_log_does_not_pass_for_whole_once_its_key_is_lost`, which was expected to fail.
