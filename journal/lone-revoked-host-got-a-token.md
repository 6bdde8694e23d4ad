# A revoked host that answered alone was sent a token

**Found by** us, and admitted in the manual. A client with an old `cluster.json` asks the nodes which hosts are revoked. If only a revoked host
answered, the client believed it. If that host refused the question, the client sent its token all the same.

**Cause.** No word of a revocation was taken for word that there was none.

**Fix.** A client that knows three nodes or more sends no token until two have answered. Until then it goes on trying, and reports each node's own
trouble, which it asks for without a token.

A proof from the lone host would not do. It has its key and the tokens' hashes, so it can say all that it could the day before it was revoked.
It could also pose as a release that has no such proof.

**What stays.** Two revoked hosts that are all that a client reaches can vouch for each other, and a client that knows fewer than three nodes
has to believe one. That test is expected to fail.

**Test.** Those of a client with an old file in `tests/access/test_leavers.py`, and `tests/access/test_lone_hosts.py`.

**Cost.** A client that can reach only one of three or more nodes waits. It needs a new `cluster.json`, or one that lists only that node.
