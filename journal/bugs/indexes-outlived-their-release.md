# Indexes outlived the release that made them

**Found by** a model that reviewed the design.

**How it showed.** After an upgrade that changed keywords, a search would have trusted the old segments, and missed what
only the new rules find.

**Cause.** The names of segments and of the keys of twins did not include the release.

**Fix.** The name of every derived file has the release, and a node deletes any other when it starts.

**Test.** `tests/search/test_links_after_upgrade.py`.
