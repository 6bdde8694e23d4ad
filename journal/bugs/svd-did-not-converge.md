# An analysis failed when the fast SVD did not converge

**Found by** us, in work that was not released. LAPACK's divide-and-conquer driver now and then fails on a matrix of low
rank, and the range then failed.

**Cause.** Nothing caught the error.

**Fix.** The slower driver takes over. The fix is carried over unchanged.

**Test.** `test_the_model_is_the_same_when_the_fast_svd_does_not_converge` in `tests/tucker/test_tucker.py`.
