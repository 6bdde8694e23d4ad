# Pooling made hidden crowds escape

**Found by** models that tested casework and recorded a cluster's calls. A false alert followed, and 60 harmless people
were in an open row.

**Cause.** The crowd's id changed, and it was not found among those hidden under the old one. The pool's row was judged
without its parts.

**Fix.** A long result joins no ids. A pool has an id of its own; see [pools](../pools.md). It is open only if it adds
something to parts that have been dealt with.

**Test.** `test_one_rule_keeps_crowds_like_those_ruled_benign_from_raising_alerts_and_shows_them` in
`tests/casework/test_rules.py`, which has long results again.
