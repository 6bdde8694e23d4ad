# A row that an interim version had opened closed by itself

**Found by** a model that tested verdicts on a running cluster. A link that was posted across a tile's end was in no tile.

**Cause.** Records kept no keywords of interim versions.

**Fix.** They keep the last eight different sets.

**Test.** `test_a_link_that_only_an_interim_version_shows_keeps_the_row_open` in `tests/casework/test_slow_changes.py`.
