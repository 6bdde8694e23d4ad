# Hundreds of crews with one word list failed a range

**Found by** a model that tested the limits.

**How it showed.** Beside 100,000 ordinary messages, 800 crews of nine each posted `free nitro` and four of five words from one list of 600. On three nodes of 2 GiB the version failed with `MemoryError`. A central run peaked at 7.9 GB.

**Cause.** Three things grew with the pairs of crews.

- A candidate's members are sampled by the size that its signature expects. Over a thousand signatures drifted to the two shared words, expected a few dozen members, and matched thousands, who were all sampled. The second matching had 13.7 million acts. The bound on reads allowed that, since a read is far cheaper than an act.
- Every post of every line had its words read at once, which took another gigabyte.
- Ranking the accepted candidates worked out a part's rank again for each whole that held it.

**Fix.** A round counts at most a million sampled acts, or two for each message if that is more. If the signatures' reads could give more, the seats first count the acts in batches and add those up, which takes one more round.
Those with the most sampled acts are dropped, and the result lists them under `skipped`. A flood whose size is known has few sampled acts, so it stays. A range of over 25 million messages never takes that round, since its reads have the same bound.
Posts are read in batches, and each rank is worked out once.

With 300 crews the bound dropped 400 candidates, and there were still 290 groups, of which 277 were each within one crew. With 800, the three nodes gave a result after 28 s, and the central run peaked at about 1 GB.
It had 556 groups, of which 452 were each within one crew, and the largest blended 1,630 accounts. So such crews are not all told apart.

**Options.** Counting in batches alone would leave tallies with 3.7 million rows of members. Correcting the drifted candidates' sizes would keep them all, but their overlaps grow with the square of their number.
Ranking by acts for each expected member would drop ordinary crews before a flood's versions. We built none of these.

**Test.** `test_crews_with_one_word_list_are_counted_within_a_bound_on_any_number_of_seats` in `tests/detector/test_matching.py`. Without the fix it counts 55,366 sampled acts against a bound of 30,000.
