# A dropped interim version lived on in a cache

**Found by** a model that tested the console in a browser. One node gave it and took a verdict on it, and the others said 404. A look-up counted it as searched.

**Cause.** Only the node that drops a version knows of it.

**Fix.** For a client, a node asks the ledger whether a cached interim version is still kept. The refusal says why it is gone, and a look-up counts only versions that exist.

**Test.** `test_an_interim_version_says_so_and_is_then_gone_even_where_it_was_cached` in `tests/node/test_console_expiry.py`.
