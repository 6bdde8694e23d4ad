"""Blocks of variables that the same subjects have. The tensor is nearly block diagonal, so each can be solved alone."""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
import scipy.sparse
from scipy.sparse.csgraph import breadth_first_order, connected_components

from shoal.arrays import Array
from shoal.arrays.runs import distinct, firsts
from shoal.native import cosines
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
PAIRS_AT_ONCE = 1 << 18
"""A busy room's talkers each say thousands of its words, so the pairs of all words would not fit in memory."""


def blocks_of(summary: Summary, bins: int) -> Array:
    """The block of each of the summary's cells. A variable's cells stay together."""
    block = np.cumsum(firsts(summary.cells // bins), dtype=np.int32) - 1
    if not len(block):
        return block
    core = summary.core
    by_variable = Matrix((core.data.copy(), block[core.indices], core.indptr.copy()), (core.shape[0], block[-1] + 1))
    by_variable.sum_duplicates()
    asked = np.arange(by_variable.shape[1])
    for rounds_left in reversed(range(ROUNDS)):
        pairs = _close_pairs(by_variable, asked)
        if not len(pairs.one):
            break
        joined = _joined(pairs, np.bincount(block))
        block, asked = joined[block], distinct(joined[pairs.best > 0])
        if rounds_left:
            by_variable = by_variable @ Matrix((np.ones(len(joined)), joined, np.arange(len(joined) + 1)))
    return block


class _Pairs(NamedTuple):
    """Columns, each with those that are nearly as close to it as its closest. `best` is that cosine, or else 0."""

    one: Array
    other: Array
    cosine: Array
    best: Array


def _close_pairs(columns: Matrix, asked: Array) -> _Pairs:
    """Every close pair must have an `asked` column. Two that were close to none in the last round are still apart.

    In a live event those are most of them, so only the first round is dear. It takes each pair just once.
    """
    transposed, found = columns.T.tocsr(), list[tuple[Array, Array, Array]]()
    norm = np.sqrt(np.bincount(columns.indices, columns.data**2, columns.shape[1]))
    lengths, asked = np.diff(columns.indptr), asked.astype(np.int32)
    products = np.diff(np.append(0, np.cumsum(lengths[transposed.indices], dtype=np.int64))[transposed.indptr])
    pairs, best = np.cumsum(np.minimum(products[asked], len(norm))), np.zeros(len(norm))
    once = len(asked) == len(norm) and columns.has_sorted_indices
    matrix = *_arrays(transposed), *_arrays(columns), norm
    room: list[Array] = [np.empty(PAIRS_AT_ONCE + len(norm), kind) for kind in (np.int32, np.int32, np.float64)]
    for first, stop in pairwise([*np.flatnonzero(firsts(pairs // PAIRS_AT_ONCE)).tolist(), len(asked)]):
        count = cosines.above(LEAST_COSINE, once, asked[first:stop], *matrix, room[0], room[1], room[2])
        one, other, cosine = (each[:count] for each in room)
        np.maximum.at(best, one, cosine)
        np.maximum.at(best, other, cosine)
        at = np.flatnonzero(cosine > NEARLY_BEST * best[one])
        found.append((one[at], other[at], cosine[at]))
    found += [(other, one, cosine) for one, other, cosine in found] * once
    return _Pairs._make([*map(np.concatenate, zip(*found, strict=True)), best])


def _arrays(matrix: Matrix) -> tuple[Array, Array, Array]:
    return np.asarray(matrix.indptr, np.int32), np.asarray(matrix.indices, np.int32), np.asarray(matrix.data, float)


def _joined(pairs: _Pairs, cells: Array) -> Array:
    """The new block of each old one, from their numbers of cells."""
    one, other, cosine, best = pairs
    linked = cosine > NEARLY_BEST * np.maximum(best[one], best[other])
    least = LEAST_COSINE
    while True:
        links = scipy.sparse.coo_array((cosine[linked], (one[linked], other[linked])), shape=(len(cells), len(cells)))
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
