"""Blocks of variables that the same subjects have. The tensor is nearly block diagonal, so each can be solved alone."""

import numpy as np
import scipy.sparse
from scipy.sparse.csgraph import breadth_first_order, connected_components

from shoal.arrays import Array
from shoal.arrays.runs import firsts
from shoal.tucker.summary import Summary
from shoal.tucker.tensor import Matrix

ROUNDS = 3
"""Variables join, and then blocks do: two halves of a large block are more alike than any two of its variables."""
LEAST_COSINE = 0.1503
"""Between two blocks' columns of subjects."""
NEARLY_BEST = 0.6007
"""A link must be this close to the best of both its ends, so that a common variable does not join two blocks."""
MOST_CELLS = 1000
"""A larger block is slow to solve, so its links must be `STRICTER`, until they reach `SURE_COSINE`."""
STRICTER, SURE_COSINE = 1.3, 0.6
LARGEST_CELLS = 2000
"""A block that is still larger is cut, since a long chain of words costs the cube of its length to solve.

No cell is dropped. A group that is cut gives a candidate from each piece, and confirming makes them one again.
"""


def blocks_of(summary: Summary, bins: int) -> Array:
    """The block of each of the summary's cells. A variable's cells stay together."""
    block = np.cumsum(firsts(summary.cells // bins), dtype=np.int32) - 1
    if not len(block):
        return block
    core = summary.core
    by_variable = Matrix((core.data.copy(), block[core.indices], core.indptr.copy()), (core.shape[0], block[-1] + 1))
    by_variable.sum_duplicates()
    gram = by_variable.T.tocsr() @ by_variable
    for _ in range(ROUNDS):
        joined = _joined(gram, np.bincount(block))
        block = joined[block]
        into = Matrix((np.ones(len(joined)), joined, np.arange(len(joined) + 1)))
        gram = into.T.tocsr() @ gram @ into
    return block


def _joined(gram: Matrix, cells: Array) -> Array:
    """The new block of each old one, from their Gram matrix and their numbers of cells."""
    pairs, norm = gram.tocoo(), np.sqrt(gram.diagonal())
    cosine = pairs.data / norm[pairs.row] / norm[pairs.col]
    at = np.flatnonzero((cosine > LEAST_COSINE) & (pairs.row != pairs.col))
    one, other, cosine = pairs.row[at], pairs.col[at], cosine[at]
    best = np.zeros(len(norm))
    np.maximum.at(best, one, cosine)
    linked = cosine > NEARLY_BEST * np.maximum(best[one], best[other])
    least = LEAST_COSINE
    while True:
        links = scipy.sparse.coo_array((cosine[linked], (one[linked], other[linked])), shape=gram.shape)
        joined: Array = connected_components(links, directed=False)[1]
        least *= STRICTER
        too_large = (np.bincount(joined, cells) > MOST_CELLS)[joined[one]] & linked
        if least > SURE_COSINE or not too_large.any():
            return _cut(joined, links.tocsr(), cells)
        linked &= ~too_large | (cosine > least)


def _cut(joined: Array, links: Matrix, cells: Array) -> Array:
    """Cuts the largest blocks into pieces of MOST_CELLS, along their links, so that neighbours mostly stay together."""
    first_of, last = np.unique(joined, return_index=True)[1], int(joined.max())
    for first in first_of[np.bincount(joined, cells) > LARGEST_CELLS].tolist():
        piece, size = joined[first], 0
        for old in breadth_first_order(links, first, directed=False, return_predecessors=False).tolist():
            if size and size + cells[old] > MOST_CELLS:
                piece, last, size = last + 1, last + 1, 0
            joined[old], size = piece, size + cells[old]
    return joined
