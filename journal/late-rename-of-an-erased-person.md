# An erased person's backlog under a new name was given to somebody else

**Found by** the tester of the operator's tools, a model.

**Cause.** Her late alias was rejected and forgotten, so the messages under it went to the name's earlier holder.

**Fix.** The alias is saved as a stand-in's, and the messages that come with it are refused. Those in a later request
are still saved, as the stand-in's. Widening the erasure itself was rejected: any relay could then destroy anybody's
messages, by an alias to an erased name.

Refusing later requests too was rejected as well. A sender has several requests under way, so her line under the new name cannot be told from
the next holder's line that has overtaken the freeing, and a refused line is gone for good. Instead, erasing her again by her own name now
finds the stand-in.

**Test.** `test_a_late_rename_gives_their_backlog_to_nobody_else` in `tests/erasure/test_finding.py`, and an expected
failure after it for the later request.
