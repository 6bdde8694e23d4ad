# A freeing that only a lagging relay saw merged two holders

**Found by** a model that tested counting. Thirty holders of names counted as twenty.

**Cause.** The freeing was moved by the middle of the relay's errors, which put it before its holder's last line.

**Fix.** A relay reports in order. So within the span of its errors, a line that it stamped before the alias is resolved before it, and a later one after it. Taking the least error instead would have mended this scene and broken its mirror image.

**Test.** The test of an uneven lag in `tests/identity/test_several_clocks.py`.

**What failed.** For a line that the lagging relay did not report, the alias was placed by that relay's error at its previous report, and not by the middle of its errors.
That gave the two halves of a rename different times, and mixed people in a drawn network. Such a line has two readings, as `tests/identity/test_contract.py` shows.
