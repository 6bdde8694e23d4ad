# Revoking a token's name in another case revoked nothing

**Found by** a model that tested the operator's tools. With an old `ana` revoked, `shoal token revoke ana` said so again while `Ana` went on working.

**Cause.** Adding a token ignored case, and revoking one did not.

**Fix.** Both ignore it.

**Test.** The last in `tests/cluster/test_withdrawals.py`.
