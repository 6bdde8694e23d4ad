# A restore undid an erasure and a revocation that were made over HTTP

**Found by** a model that tested erasure and access. The manual had admitted it.

**How it showed.** A program erased somebody and revoked a token. The machine was lost, and its backup brought both back.

**Cause.** Only the commands wrote such things down outside the ledger.

**Fix.** One crew keeps those entries in a file. `shoal up` copies what the files say to every backup that was taken from its folder, and a restore reads any such file that is left.
Having `shoal up` ask over HTTP was rejected, since each look would be an event in the audit log.

**Still open.** The hosts of a deployed cluster cannot reach the backups. If they are all lost before a command has run, nothing shows what was withdrawn. Refusing every such
restore would stop the usual recovery from a disaster, and would bring back no knowledge.

**Test.** `tests/erasure/test_over_http.py`.
