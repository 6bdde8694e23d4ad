# Groups depended on the processor

**Found by** the tester of central runs, a model. With several equal crews on one script, `verify` failed on a machine
with other BLAS kernels.

**Cause.** Parting a candidate took the first eigenvector of a matrix whose top eigenvalues were equal, so rounding
chose it. A sum of fractions that is exactly zero was also compared with zero.

**Fix.** The axis is now the projection of one feature on the whole top eigenspace, which is the same whichever basis
the solver gives. The sum is in whole numbers.

**Test.** `test_equal_crews_are_parted_the_same_way_whichever_axes_the_solver_gives` in `tests/detector/test_bounds.py`.
