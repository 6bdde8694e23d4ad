# An interrupted erasure was not recorded

**Found by** a model that tested erasure and access, as a lead.

**How it showed.** `shoal erase` was stopped while it waited. The cluster finished the erasure, but no backup knew of it.

**Cause.** The command recorded only once it had its answer.

**Fix.** It also records every ten seconds while it waits, at Ctrl-C, and when the cluster says that something is left.

**Test.** The first of `tests/erasure/test_meanwhile.py`. The others there try the same model's further leads.
