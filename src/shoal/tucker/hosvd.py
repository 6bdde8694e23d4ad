"""Tucker3 of one block, by the sequentially truncated higher-order SVD, with ranks that follow the data.

Ranks come from thresholds on energy and never from a count. So equal singular values stay or go together, and
rounding has nothing to decide.
"""

from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.tucker.svd import svd
from shoal.tucker.tensor import Matrix, Sparse
from shoal.tucker.varimax import varimax

DETAIL = 0.0201
"""A variable or time component is kept with this share of the energy that a subject component needs."""
SCATTER = 0.3003
"""A subject component needs this share of the energy of the others on its cells. Less is scatter within one group."""
DIRECT_CELLS = 160
"""Above this, subspace iteration is faster than a whole eigendecomposition."""
FIRST_RANK, STEPS = 16, 5


class Block(NamedTuple):
    """The Tucker3 model of the tensor's slices for these sorted `variables`. All three factors are orthonormal.

    `variable_factor` is variables x Q, `time_factor` bins x R, and `core` P x Q x R. The subject factor is the rows
    times `projection`, which is `cells` in use x P. `totals` are those cells' sums over subjects.
    """

    variables: Array
    variable_factor: Array
    time_factor: Array
    core: Array
    cells: Array
    projection: Array
    totals: Array

    def loadings(self) -> Array:
        """Each subject component's pattern: P x variables x bins."""
        return np.asarray(self.variable_factor @ self.core @ self.time_factor.T)

    def subject_factor(self, tensor: Sparse) -> Array:
        """The rows for this tensor's subjects: subjects x P."""
        at = np.flatnonzero(np.isin(tensor.cell, self.cells))
        entries = tensor.value[at], (tensor.subject[at], np.searchsorted(self.cells, tensor.cell[at]))
        return np.asarray(Matrix(entries, (tensor.shape[0], len(self.cells))) @ self.projection)


def hosvd(rows: Matrix | Array, cells: Array, totals: Array, bins: int, least_energy: float) -> Block | None:
    """`rows` is subjects x `cells`, or any matrix with its Gram matrix. None if no component has `least_energy`."""
    energy, axes = _leading(rows, least_energy)
    if not len(energy):
        return None
    by_cell = axes * np.sqrt(energy)
    turn = _beyond_scatter(energy, axes)
    turn = turn @ varimax(by_cell @ turn, cells)
    variables, variable = np.unique(cells // bins, return_inverse=True)
    loadings = np.zeros((turn.shape[1], len(variables), bins))
    loadings[:, variable, cells % bins] = (by_cell @ turn).T
    in_use = np.bincount(cells % bins, minlength=bins) > 0
    by_bin = loadings.reshape(-1, bins)[:, in_use]
    times = _axes(by_bin.T @ by_bin, DETAIL * least_energy)[1]
    time_factor = np.zeros((bins, times.shape[1]))
    time_factor[in_use] = times
    core = loadings @ time_factor
    variable_factor, strengths, _ = svd(np.concatenate(core, axis=1))
    variable_factor = variable_factor[:, np.square(strengths) > DETAIL * least_energy]
    if not variable_factor.size:
        return None
    return Block(
        variables, variable_factor, time_factor, variable_factor.T @ core, cells, by_cell / energy @ turn, totals
    )


def _beyond_scatter(energy: Array, axes: Array) -> Array:
    """An orthonormal basis, among these components, of those that are strong for their cells."""
    shares = np.square(axes) * energy
    usual = shares @ energy / (shares.sum(1) + np.finfo(float).eps)
    weights = axes * np.sqrt(usual[:, None] / energy)
    weakness, turn = np.linalg.eigh(weights.T @ weights)
    return np.asarray(turn[:, weakness * SCATTER < 1])


def _leading(rows: Matrix | Array, least_energy: float) -> tuple[Array, Array]:
    """The squared singular values above `least_energy`, and their right vectors."""
    cells, rank, columns = rows.shape[1], FIRST_RANK, rows.T
    while cells > max(DIRECT_CELLS, 4 * rank):
        basis = np.random.default_rng(0).standard_normal((cells, rank))
        for _ in range(STEPS):
            basis = np.linalg.qr(columns @ (rows @ basis))[0]
        scores = rows @ basis
        energy, axes = _axes(scores.T @ scores, least_energy)
        if 2 * len(energy) <= rank:
            return energy, basis @ axes
        rank *= 4
    gram = columns @ rows
    return _axes(gram if isinstance(gram, np.ndarray) else gram.toarray(), least_energy)


def _axes(gram: Array, least_energy: float) -> tuple[Array, Array]:
    """The eigenvalues above `least_energy`, largest first, and their vectors."""
    energy, axes = np.linalg.eigh(gram)
    kept = np.flatnonzero(energy > least_energy)[::-1]
    return energy[kept], axes[:, kept]
