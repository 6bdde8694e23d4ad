# `shoal host` left a node down that was stopped on its own

**Found by** a model tester, by reading the code. A node or member that got SIGTERM alone was never started again.

**Cause.** It exits with 0, which the host took to mean that it had been drained.

**Fix.** Under `shoal host`, a service that a signal stops exits with 143. Run by itself, it still exits with 0.

**Test.** `tests/cli/test_hung_node.py` now also stops the node alone.
