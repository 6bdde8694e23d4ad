# Floods that link to one site were compared in pairs

**Found by** the tester of central runs, a model. 4,000 small floods with links at one shortener timed the range out.
The tester also noted that `verify` compares every pair of groups.

**Cause.** Groups at one site are joined if they behave alike, and every pair was tried in Python. Touring groups and
`verify` each built a full matrix of pairs.

**Fix.** Habits go on a logarithmic grid whose step is the allowed factor, so a cell's groups are all alike, and one
tree query for each cell finds its neighbours. The campaigns are the same as before. The other two use sparse matrices,
and `verify` a sparse matching.

**Test.** `tests/detector/test_bounds.py` checks the campaigns against a comparison of every pair, and bounds the
processor time for 3,000 floods and for 12,000 groups.

My first version also joined a lockstep group to a loose one that ranks above it, which the old code did not. My reference in the
test had the same mistake. It showed when the test failed on the old code, where it should have passed.
