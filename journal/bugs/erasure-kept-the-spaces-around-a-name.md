# Erasing a name with a space after it found nobody

**Found by** a model that tested the operator's tools. The name was typed as the relay had sent it, and all ten messages stayed.

**Cause.** Records lose the spaces around a name, and the request did not.

**Fix.** The spaces are dropped unless somebody has that very name, as they may in data from 0.4.0.

**Test.** The last in `tests/erasure/test_kept_members.py`.
