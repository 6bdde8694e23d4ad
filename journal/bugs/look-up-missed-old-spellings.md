# A look-up missed the keywords of release 0.5.0

**Found by** a model that tested the new reading of links.

**How it showed.** After an upgrade, a look-up of an anchored or escaped link, or of a word with vowel marks, missed older versions and kept cases. The queue marked an unchanged anchored link as new.

**Cause.** The index has the hashes of the old keywords, some of which today's table cannot make. Look-ups and the queue did not allow for a dropped anchor.

**Fix.** A term that may have had such a hash does without the index. Stored links are read again, and one with no anchor stands for its anchors. Until the upgrade is finished, the asked node looks up links and such words itself. The queue and the verdict share one test for a new link.

**Test.** `tests/search/test_mixed_releases.py`, and the tests of look-ups in `tests/search/test_terms.py`.
