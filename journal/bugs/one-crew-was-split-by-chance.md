# One crew was split in two by chance

**Found by** a model that checked a record of requests. One crew of twelve in 120 was two groups, and one of those had a new id and no verdict.

**Cause.** Its waves lasted over two bins. Among all the ways to halve it, one had the same half in the same bins of several waves. That passed for two crews that swap places.

**Fix.** People with one link or one copied text are parted by their times only if some wave lacks two fifths of them. Even real crews that share a link and every wave are one campaign, so no test of chance is needed.
Three crews of 1,800 were split before, and none of 3,000 is now. We first took a wave to be a run of busy bins, which left one split, since a wave's thin end then looked like a wave of its own.

**What is left.** Eight of those 3,000 crews lack one member, as about as many did before. Crews with no link and varied words are parted as they were.

**Tests.** `tests/detector/test_one_link.py`.
