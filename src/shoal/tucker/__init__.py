"""Tucker3 of a sparse tensor of subjects x variables x time bins, whose subjects are spread over a team.

Every step after the merge depends only on the rows' Gram matrix, and works in float64, so the split of the subjects
moves a number by about 1e-15. No threshold is a round number, because identical subjects give round ratios.
"""
