# Asking after a silent node was counted as analysis

**Found by** a model that read why a test of searches failed under random stalls. The test asserts that a search starts no analysis, by the nodes' counts of messages.

**Cause.** When a link is quiet, a node asks a third whether its peer is alive. It uses the call that passes an analysis's notes on, with no notes, and that call was always counted under `analysis`.

**Fix.** Such a call counts as `control` unless it carries notes. Nothing changes on the wire.

**Test.** `test_asking_a_third_node_after_a_silent_one_is_not_counted_as_analysis` in `tests/node/test_links.py`.
