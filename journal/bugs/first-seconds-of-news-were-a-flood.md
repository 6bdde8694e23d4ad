# The first seconds of news were reported as a flood

**Found by** a model that pushed a local cluster to its limits. A quick result that ended 1 s after news broke had 84 of that crowd as a flood, and sent an alert. `shoal analyze` reported up to 699 such people. Release 0.6.0 does the same.

**Cause.** The judge takes the range's end for the wave's end. People who all begin within the last seconds seem to start together, and where most are otherwise silent, that outweighs their each posting once. It did not show at the planned rate of chat.

**Fix.** A candidate gets at most even odds if its members each post once, share only a name or two in sentences of their own, sell nothing, and all began within 15 s at the range's end. The next range has the rest of the wave.

**What it costs.** A true flood of that very shape, wholly within a range's last seconds, is no group in that range. We did not refit the judge, and did not run the accuracy workloads for this change alone.

**Test.** `tests/detector/test_breaking_news.py` failed at 1, 3 and 10 s before the fix.

**The first fix was too wide.** A tester showed that it also dropped a flood which had ended 21 s before the range did, since it asked only for the last bin. The last arrival must now be within 5 s of the end, which for a file is judged by how full its last bin is.
