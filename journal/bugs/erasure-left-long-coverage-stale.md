# An erasure left earlier long results with their old coverage

**Found by** a model that tested erasure and access. A long result's windows had lost one record. It kept the old count and digest, and said that 301 had gone.

**Cause.** A long result lists runs of windows with one sum and one digest. Those cannot be mended from a window's new digest alone, and the other windows of a run may have expired.

**Fix.** A rewritten seal keeps its digest and count from before the erasure, and each run is changed by the difference. Nodes of 0.5.0 cannot be told that, so it takes format level 6.
Long results that an earlier erasure left stale stay so until they expire, since the old digests are gone.

**Test.** The last in `tests/erasure/test_afterwards.py`.
