# A long range's group counted messages twice

**Found by** the tester of central runs, a model. A group claimed 520 messages where its members had sent 480.

**Cause.** The root added up the counts of the finds that it stitched together, and two finds of one quarter hour can
share messages.

**Fix.** After stitching, the root sends each group's members, as hashes, and the numbers of its finds to the seats.
They count the distinct acts of those members.

**Test.** `test_a_long_ranges_counts_and_rates_are_those_of_the_messages` in `tests/detector/test_long_range.py`. Two
tests of stitching checked the added counts, and now check which finds are passed on to be counted.

**Cost.** A range of over half an hour takes one more round trip, and keeps its whole index in memory while the parts
are searched. A refresh of the default horizon is not touched.
