# An erased name stayed in watches and rules

**Found by** a model that tested the operator's tools. It came from the fix that spared other people's watches.

**How it showed.** After `shoal erase ann.smith`, the watch for `ann.smith` went on. So did those for Matrix ids and addresses. A rule also kept an erased name among its usual words and rooms.

**Cause.** Every piece that read as a link was passed over, even if all of it was the name. A rule that was not about the person was not changed at all.

**Fix.** A piece that is nothing but one of their names makes the order theirs. A rule that goes on loses the usual words and rooms that name them.

**Test.** The second in `tests/erasure/test_orders.py`.
