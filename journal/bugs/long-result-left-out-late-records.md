# The newest long result left out late records

**Found by** a model that tested counting. It did so if they added under 1% to a large range, with quick results until a tile had ended, and after `--long-every` was raised.

**Cause.** The first was a rule to save work. Otherwise late records were noticed only by a period's reissue, and only for a range that ended as the present setting would have it.

**Fix.** The rule is gone, so under a trickle of late records a large cluster makes a long pass each period. The review notes in the head when late records came for the newest long range, which is never earlier than the last that was published.

**Test.** `tests/long/test_late_records.py`.
