# `shoal erase` could reach a node of 0.3.0 in a mixed cluster

**Found by** us, in the code. Only upgraded nodes refused, and the command asks any node.

**Fix.** The command and the Python call first read each node's release, and refuse if those are mixed.

**Test.** `tests/erasure/test_mixed_releases.py`.
