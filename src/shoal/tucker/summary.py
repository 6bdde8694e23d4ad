"""A seat's exact Tucker3 less its subject factor, and how such summaries merge.

Unfolded, a seat's tensor is subjects x cells, and equals `U @ core`. The subject factor U is orthonormal and
stays at home. The variable and time factors only pick the variables and bins in use, so the core is as sparse as the
tensor. Stacked cores have the pooled tensor's singular values and right singular vectors, and so its Tucker3.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, ranges
from shoal.records.record import mixed
from shoal.tucker.tensor import Matrix, Sparse

ROUNDING = 1e-13
"""A Gram matrix's eigenvalues below this share of its largest are float64 noise."""


class Summary(NamedTuple):
    """`cells` are those in use, in order, and `totals` their sums over subjects. The rest is the core, row by row.

    `bits` are its float64 values, seen as integers: most were float32, and the codec drops their zeros.
    """

    cells: Array
    totals: Array
    lengths: Array
    columns: Array
    bits: Array

    @classmethod
    def of(cls, cells: Array, totals: Array, core: Matrix) -> "Summary":
        lengths = np.diff(core.indptr).astype(np.int32)
        return cls(cells, totals, lengths[lengths > 0], core.indices.astype(np.int32), core.data.view(np.uint64))

    @property
    def core(self) -> Matrix:
        """Components x cells."""
        starts = np.cumulative_sum(self.lengths, dtype=np.int32, include_initial=True)
        return Matrix((self.bits.view(np.float64), self.columns, starts), shape=(len(self.lengths), len(self.cells)))


def uncompressed(tensor: Sparse, stands_for: Array) -> Summary:
    """With the subjects' own rows for a core, rounded to float32. An entry counts `stands_for` times."""
    at = np.flatnonzero(stands_for)
    value, times = tensor.value[at].astype(np.float64), stands_for[at]
    cells, column = np.unique(tensor.cell[at], return_inverse=True)
    rows = Matrix((value * np.sqrt(times), (tensor.subject[at], column)), (tensor.shape[0], len(cells)))
    rows.data[:] = rows.data.astype(np.float32)
    return Summary.of(cells, np.bincount(column, value * times, len(cells)), rows)


def stacked(parts: Sequence[Sequence[Array]]) -> Summary:
    """The summary of all the parts' subjects."""
    their_cells, totals, lengths, columns, bits = zip(*parts, strict=True)
    cells = distinct(np.concatenate(their_cells))
    places = [np.searchsorted(cells, theirs).astype(np.int32) for theirs in their_cells]
    return Summary(
        cells,
        np.bincount(np.concatenate(places), np.concatenate(totals), len(cells)),
        np.concatenate(lengths),
        np.concatenate([place.take(theirs) for place, theirs in zip(places, columns, strict=True)]),
        np.concatenate(bits),
    )


def compressed(summary: Summary) -> Summary:
    """Rows that use the same k cells give way to their SVD's `S @ Vt`: at most k rows, and no new cell."""
    if not len(summary.lengths):
        return summary
    core = summary.core
    starts = core.indptr[:-1]
    pattern = np.add.reduceat(mixed(~summary.columns.astype(np.uint64)), starts)
    _, first, same, count = np.unique(pattern, return_index=True, return_inverse=True, return_counts=True)
    tall = count[same] > summary.lengths
    at = ranges(starts[~tall], summary.lengths[~tall])
    parts = [(summary.lengths[~tall], summary.columns[at], core.data[at])]
    for width in distinct(summary.lengths[tall]).tolist():
        rows = np.flatnonzero(tall & (summary.lengths == width))
        patterns, of_row = np.unique(same[rows], return_inverse=True)
        of_turned, turned = _turned(core.data[starts[rows, None] + np.arange(width)], of_row)
        columns = summary.columns[starts[first[patterns[of_turned]], None] + np.arange(width)]
        parts.append((np.full(len(turned), width, np.int32), columns.ravel(), turned.ravel()))
    lengths, columns, values = map(np.concatenate, zip(*parts, strict=True))
    return Summary(summary.cells, summary.totals, lengths, columns, values.view(np.uint64))


def _turned(rows: Array, matrix: Array) -> tuple[Array, Array]:
    """The rows of `S @ Vt` for many matrices at once, where `matrix` says which each row is in; and theirs."""
    count, width = matrix.max() + 1, rows.shape[1]
    by_matrix = (matrix[:, None] * width + np.arange(width)).ravel()
    apart = Matrix((rows.ravel(), by_matrix, np.arange(len(rows) + 1) * width), shape=(len(rows), count * width))
    energy, axes = np.linalg.eigh((apart.T @ rows).reshape(count, width, width))
    of_matrix, axis = np.nonzero(energy > ROUNDING * energy[:, -1:])
    return of_matrix, axes[of_matrix, :, axis] * np.sqrt(energy[of_matrix, axis, None])
