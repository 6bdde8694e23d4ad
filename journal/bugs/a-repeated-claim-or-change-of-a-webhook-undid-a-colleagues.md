# A repeated claim or change of a webhook undid a colleague's

**Found by** a model that read the code of verdicts. A client repeats a call whose answer was lost. A repeated verdict also ended a newer claim.

**Cause.** These calls did not note their idempotency keys.

**Fix.** They do now, and the client sends one. A verdict with a key costs one more write to the ledger.

**Test.** `test_a_repeated_call_undoes_no_colleagues_claim_or_webhook` in `tests/node/test_console_work.py`.
