# An erased person's backlog under a new name was given to somebody else

**Found by** the tester of the operator's tools, a model.

**Cause.** Her late alias was rejected and forgotten, so the messages under it went to the name's earlier holder.

**Fix.** The alias is saved as a stand-in's, and the messages that come with it are refused. Those in a later request
are still saved, as the stand-in's. Widening the erasure itself was rejected: any relay could then destroy anybody's
messages, by an alias to an erased name.

**Test.** `test_a_late_rename_gives_their_backlog_to_nobody_else` in `tests/erasure/test_finding.py`, and an expected
failure after it for the later request.
