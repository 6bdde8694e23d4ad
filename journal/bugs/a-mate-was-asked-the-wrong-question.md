# A mate was asked the wrong question, and results stopped in a split

**Found by** the fault trial `split`, in a full run. For a minute, every attempt at one range ended with "another node can read lane 7 of slot ..., but this one cannot", on every node of the larger side.

**Cause.** A node calls a window lost only if a mate cannot read it either. For a window before the range, the mate was asked for its messages only if the window's own time was sought. But such a window is also read for its late records.
The smaller side had sealed it, so the reader failed on those. The mate was asked only for its aliases, found none to fetch, and said that it could read it. This is from reading the code beside the logs.
Ranges now read further back beside a wrong clock, which probably made it show.

**Fix.** The mate is always asked for the messages too.

**Test.** Only that trial shows it, and only when the smaller side seals such a window.
