# Far copies beyond a cap counted twice for good

**Found by** a model that read the manual for admitted faults.

**How it showed.** A backlog with new stamps counted again if its twins lay among over 2 million records of a lane, or needed over 1,024 links.

**Cause.** Such a link lost its gaps, so nothing knew where the twins were.

**Fix.** A link now keeps its gaps as `in_turns`, and links that find no room are joined into wider ones. Before a range is counted, the linked time is counted beside two hours of its twins at a time,
by the ordinary job with no rooms. The copies that this finds are the range's `twinned`, which versions store already, so later readers take them from there. Release 0.5.0 reads such a link as one with no room.
Reading only the rows with matching ids was weighed and dropped, since a copy under another name is in another lane.

**Cost.** One more job for each two hours of twins, in the reissue and in each query that comes before it.

**Test.** `test_far_copies_beyond_a_cap_count_nowhere` in `tests/identity/test_twins.py`.
