# An erasure left a person's names in aliases that had lapsed

**Found by** us, in random histories. In 5 of 10 seeds a name was still in an alias on disk after the person had left every answer.

**Cause.** Once an alias lapses, its person counts as two. An older result can show that they are one, and the erasure then took both out of the results. But it took only the later one's
records, and counted the earlier one as another holder of their names.

**Fix.** The extent of an erasure covers every part that a result or a member list links. An earlier part is left out only if its name was never freed and somebody speaks under it now,
since that may be a stranger.

**Test.** Seeds 6 and 18 in `tests/erasure/test_histories.py`.
