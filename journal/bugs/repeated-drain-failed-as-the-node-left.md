# A repeated drain failed just as its node left

**Found by** CI, which failed on it. `shoal nodes drain n0` said that there is no node named n0, exited with 1, and left
the host's certificates valid.

**Cause.** The command read the roster, checked the ledger's members for some seconds, and then asked for the drain. A
node that was already draining left in between, and the 404 ended the command. A retry of a call whose answer was lost
did the same.

**Fix.** The name is checked once, at the start. After that a 404 means that the node has left, and the command goes on
to revoke it.

**Test.** `test_a_drain_that_is_run_again_succeeds_if_the_node_leaves_meanwhile` in `tests/cluster/test_members.py`.
