# A restore left out 125 entries of the ledger

**Found by** a model that tested the operator's tools. With 124 verdicts, the restored cluster lacked tokens, the allowlist and
most of the audit log, and was healthy.

**Cause.** A batch whose first key existed was taken for written. The backup had the old nodes' `wrote/` keys, and the new node
makes its own with its first write.

**Fix.** The node compares the ledger with the backup, writes what differs, and writes the calendar only once nothing does. The
old nodes' keys are also left out.

**Test.** `test_every_entry_is_planted_whatever_the_ledger_has_already` in `tests/node/test_seed.py`.
