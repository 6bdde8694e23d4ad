"""A singular value decomposition that does not give up."""

import numpy as np
import scipy.linalg

from shoal.arrays import Array


def svd(matrix: Array) -> tuple[Array, Array, Array]:
    """The thin one. LAPACK's fast driver now and then fails on a matrix of low rank, and its slow one does not."""
    try:
        left, values, right = np.linalg.svd(matrix, full_matrices=False)
    except np.linalg.LinAlgError:
        left, values, right = scipy.linalg.svd(matrix, full_matrices=False, lapack_driver="gesvd")
    return left, values, right
