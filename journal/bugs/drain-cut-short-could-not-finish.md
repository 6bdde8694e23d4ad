# A drain that was stopped could not be run again

**Found by** the tester of hosts, a model. A drain was stopped just after the node had left. A second run said that
there was no such node, and the host kept its access to the ledger.

**Cause.** The command forgot the node's name before it revoked the certificates, and knew a name only from that list or
the roster.

**Fix.** Any name that the deployment has ever given out is known, and what is left to do is read from the folders,
whose node file goes last. On a cluster from `shoal up`, the node's configuration file plays that part.

**Test.** `test_a_drain_that_is_stopped_can_be_run_again` in `tests/cli/test_host_folders.py`.
