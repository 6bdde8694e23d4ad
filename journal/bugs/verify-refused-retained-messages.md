# `shoal verify` refused a version whose messages were retained

**Found by** a model that tested the core.

**How it showed.** After a machine had been off for longer than `--retain`, all 300 messages of a version were listed, but `shoal verify` said that they were no longer retained.

**Cause.** The command worked the floor out from the newest result's end. The true floor is lower after a long stop, and whenever expiry waits.

**Fix.** Before it refuses, it asks the cluster from when messages are kept.

**Test.** `test_a_version_can_be_verified_for_as_long_as_expiry_waits` in `tests/cluster/test_copies.py`.
