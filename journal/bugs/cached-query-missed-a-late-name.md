# A query that was asked again missed a late alias

**Found by** the tester of cases, a model. A copy under another of a member's names came late, and a node that had answered before still gave the member no other names.

**Cause.** An answer is kept while its signature is the same, and that covered only the counted rows. A reissue was passed over for the same reason.

**Fix.** The fingerprint also covers each person's other names. **Cost.** After an upgrade, a retained range in which anybody had another name gets one more version.

**Test.** `test_the_fingerprint_follows_what_counts`, which used to demand that a name make no difference.
