# A freeing that only a lagging relay saw merged two holders

**Found by** a model that tested counting. Thirty holders of names counted as twenty.

**Cause.** The freeing was moved by the middle of the relay's errors, which put it before its holder's last line.

**Fix.** A relay reports in order. So within the span of its errors, a line that it stamped before the alias is resolved before it, and a later one after it. Taking the least error instead would have mended this scene and broken its mirror image.

**Test.** The test of an uneven lag in `tests/identity/test_several_clocks.py`.
