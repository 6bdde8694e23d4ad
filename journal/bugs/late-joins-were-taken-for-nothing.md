# Late joins were taken for nothing

**Found by** a model that tested the refresh. A flood of joins that came late, for a period with no message, never got a version. And a long query was answered from its cache although 200 joins of its range had been acknowledged since.

**Cause.** Both places are older than joins. One dropped a result that had no messages as empty. The other hashed an open window's messages and aliases, and not its joins.

**Fix.** A result with a group or a surge is not empty, and the hash covers the joins.

**Tests.** Both are in `tests/cluster/test_late_joins.py`.
