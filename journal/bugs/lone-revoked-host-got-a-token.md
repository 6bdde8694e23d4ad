# A revoked host that answered alone was sent a token

**Found by** us, and admitted in the manual. A client with an old `cluster.json` asks the nodes which hosts are revoked. If only a revoked host
answered, the client believed it. If that host refused the question, the client sent its token all the same.

**Cause.** No word of a revocation was taken for word that there was none.

**Fix.** A client that lists three nodes or more sends no token until two have answered. Until then it goes on trying, and reports each node's own
trouble, which it asks for without a token.

A proof from the lone host would not do. It has its key and the tokens' hashes, so it can say all that it could the day before it was revoked.
It could also pose as a release that has no such proof.

**What stays.** Two revoked hosts that are all that a client reaches can vouch for each other, and a client that lists fewer than three nodes
has to believe one. That test is expected to fail.

**Test.** Those of a client with an old file in `tests/access/test_leavers.py`, and `tests/access/test_lone_hosts.py`.

**Cost.** A client that can reach only one of three or more nodes waits. It needs a new `cluster.json`, or one that lists only that node.

## What the fix broke

The tester of fixes to saving, a model, found three ways in which it stopped honest clients.

| Case | Cause | Now |
|---|---|---|
| A client listed only the one node that it could reach, and stopped after a minute. | The nodes that it had learnt from the roster counted too. | Only its usual nodes count. |
| With two of three nodes lost, the operator could run no command, not even the one that replaces a node. | The rule made no exception for a list of revocations that is up to date. | The folder that has `deployment.json` needs no second answer, since the commands that revoke write there. |
| A client was off while two of its three nodes were drained, and never connected again. | It sees one answer and two silences. | It stays so, with a test that is expected to fail. |

The last has no fix. A client that lists n0, n1 and n2 gets an empty list from n0 and silence from the others in two cases: when n1 and n2
have left, and when n0 has been revoked and the others are down. Nor could it trust n0 to name a second node. Undoing the rule would
give a revoked host the token in the second case, which is worse than an error that says what to do. The same holds for a client's folder
while all nodes but one are down. The tests are in `tests/access/test_lone_hosts.py`.
