# The lease on tokens stood still in a suspend

**Found by** a model tester, by reading the code. After a machine's suspend, a node would take a token that had been
revoked meanwhile, until it next read the ledger. Nobody suspended a real machine to see it.

**Cause.** The monotonic clock does not count a suspend.

**Fix.** The lease uses `CLOCK_BOOTTIME` where there is one.

**Test.** `test_a_lease_runs_out_while_the_machine_is_suspended` in `tests/access/test_gate.py`, with a clock that is
moved in the test.
