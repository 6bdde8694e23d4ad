# Two releases read one search differently

**Found by** a model that tested the new reading of links.

**How it showed.** With one of three nodes upgraded from 0.5.0, a search for an anchored or escaped link, or for a word with vowel marks, found from 8 to 56 of 96 messages and claimed full coverage.

**Cause.** The asked node made the keywords by its own rules, and each lane's node read the texts by its own.

**Fix.** Only nodes of the asker's release search texts. A new node uses a call that 0.5.0 does not know, and declines phrases that come in the old one. Both releases already pass such a lane to the rest of its crew and then to the asker. A list of affected terms was not used, since even a plain word is read differently if it touches a link. The cost is a slower search on a node whose release few others run.

A watch travels as typed, so each lane reads it and the texts by the same rules. An old node's lanes still miss what 0.5.0 always missed.

**Test.** `tests/search/test_mixed_releases.py`.
