"""Varimax: turn a block's subject components until each loads on few cells, and so stands for one candidate group."""

import numpy as np
import scipy.linalg

from shoal.arrays import Array
from shoal.records.record import mixed
from shoal.tucker.svd import svd

STEPS = 10
"""The start is already close. A fixed number leaves rounding no last step to pick."""


def tie_breaks(ids: Array) -> Array:
    """A weight from 1 to 1.01 for each, which tells equal things apart in the same way on every split."""
    return np.asarray(1 + mixed(~ids.astype(np.uint64)) / 2.0**64 / 100)


def varimax(loadings: Array, cells: Array) -> Array:
    """The orthogonal P x P turn for loadings of `cells` x P. It leaves each component's largest loadings positive.

    It starts from the cells that pivoted QR picks, so the basis that the loadings come in does not matter.
    The criterion takes the mean loading as zero, as it is over the whole tensor.
    """
    weighted = loadings * tie_breaks(cells)[:, None]
    rank = loadings.shape[1]
    turn = np.eye(rank)
    if rank > 1:
        pivots = scipy.linalg.qr(weighted.T, mode="r", pivoting=True, check_finite=False)[1][:rank]
        turn = _nearest_turn(weighted[pivots].T)
        for _ in range(STEPS):
            turned = weighted @ turn
            turn = _nearest_turn(weighted.T @ (turned * turned * turned))
    turned = weighted @ turn
    return np.asarray(turn * np.sign((turned * turned * turned).sum(0)))


def _nearest_turn(matrix: Array) -> Array:
    left, _, right = svd(matrix)
    return np.asarray(left @ right)
