# Groups with no keywords depended on the processor

**Found by** the tester of the fixes to verdicts, a model. With ten equal crews, one kind of BLAS kernel found 8 groups
and another 7.

**Cause.** The search ran in single precision, and rounding chose among equal sets.

**Fix.** It runs in double precision. Each tick's weight differs by up to a millionth, which breaks ties by the tick's
number, and whatever in a start is only rounding is set to zero.

**Test.** `test_the_moments_of_equal_crews_are_found_in_one_order_whatever_the_rounding` in
`tests/detector/test_bounds.py`.

Breaking the ties was not enough. With few crews, some of the twelve starts lie in the null space, where rounding picks
the vectors.
