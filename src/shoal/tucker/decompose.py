"""Tucker3 of a tensor whose subjects are spread over a team. Subject factors never leave their seats."""

import math
from collections.abc import Callable, Sequence
from itertools import chain, pairwise
from operator import itemgetter
from typing import Generic, NamedTuple, TypeVar

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import runs
from shoal.collectives.team import Team
from shoal.tucker.blocks import blocks_of
from shoal.tucker.hosvd import Block, hosvd
from shoal.tucker.summary import Summary, compressed, stacked, uncompressed
from shoal.tucker.tensor import Matrix, Sparse

T = TypeVar("T")

BLOCK_COST = 30
"""A block takes as long to solve as this many more cells would."""
TURNED_FROM = 6
"""Turning the components of a large block costs the square of its cells over this, up to a whole share."""
MOST_DENSE = 30_000
"""A block with so many subjects times cells is solved sooner than a sparse matrix is made."""


class TuckerModel(NamedTuple, Generic[T]):
    """A Tucker3 whose core is block diagonal, and whose factors are its blocks' side by side.

    No two blocks share a variable. `fit` is the share of the tensor's energy that the model holds.
    """

    blocks: list[T]
    fit: float


def decompose(
    tensor: Sparse,
    least_energy: float,
    team: Team,
    read: Callable[[Block], T],
    stands_for: Array | None = None,
    fitted: float = math.inf,
) -> TuckerModel[T] | None:
    """On the root, what `read` makes of each block. Every component with `least_energy` is kept, however many.

    For a sample of the subjects, `stands_for` says how many each entry stands for, or 0. Summaries climb the tree once,
    and the root shares the blocks out among its helpers. A team of one, or one that `pools_rows`, compresses none.
    A block's energy is rounded, as what `read` gives should be, so that replicas on any processors send the same bytes.
    The fit is that of the variables below `fitted`, which must have no subject in common with the others.
    """
    bins = tensor.shape[2]

    def merge(parts: list[Summary]) -> Summary:
        return stacked(parts) if team.is_root or team.pools_rows else compressed(stacked(parts))

    def solve(share: Sequence[Array]) -> tuple[Array, Array, list[T]]:
        """As columns, since a live event has thousands of blocks and the codec is slow with tuples."""
        blocks = _solved(Summary(*share[1:]), share[0], bins, least_energy)
        energies = np.array([np.square(one.core).sum() for one in blocks], np.float32)
        return np.array([one.cells[0] for one in blocks], np.int64), energies, list(map(read, blocks))

    own = uncompressed(tensor, np.ones(len(tensor.value)) if stands_for is None else stands_for)
    whole = team.collect(own, merge, is_exact=False)
    shares = [] if whole is None else _shares(whole, blocks_of(whole, bins), least_energy, team.helpers)
    each = (
        zip(cells.tolist(), energies.tolist(), its, strict=True)
        for cells, energies, its in team.delegate(shares, solve)
    )
    solved = sorted(chain.from_iterable(each), key=itemgetter(0))
    if whole is None:
        return None
    held = sum(energy for cell, energy, _ in solved if cell < fitted * bins)
    fit = held and held / np.square(whole.core.data[whole.cells[whole.columns] < fitted * bins]).sum()
    return TuckerModel([one for _, _, one in solved], min(float(fit), 1.0))


def _shares(whole: Summary, block: Array, least_energy: float, count: int) -> list[Sequence[Array]]:
    """For each share: the cells in each of its blocks, and the summary turned on its side, block after block."""
    by_cell = whole.core.T.tocsr()
    energy = np.bincount(block[whole.columns], np.square(whole.core.data))
    order = np.argsort(block, kind="stable")
    order = order[energy[block[order]] > least_energy]
    starts, sizes = runs(block[order])
    linear = sizes + BLOCK_COST
    work = np.cumsum(np.maximum(linear, np.minimum(sizes**2 // TURNED_FROM, linear.sum() // count)))
    cuts = np.searchsorted(work, np.arange(count + 1) * (work.max(initial=0) / count), "right")
    cuts[-1] = len(sizes)
    edges = np.append(starts, len(order))
    shares: list[Sequence[Array]] = []
    for low, high in pairwise(cuts):
        at = order[edges[low] : edges[high]]
        shares.append((sizes[low:high], *Summary.of(whole.cells[at], whole.totals[at], by_cell[at])))
    return shares


def _solved(share: Summary, sizes: Array, bins: int, least_energy: float) -> list[Block]:
    ends = np.cumulative_sum(share.lengths, dtype=np.int32, include_initial=True)
    values, blocks = share.bits.view(np.float64), []
    for low, high in pairwise(np.cumulative_sum(sizes, include_initial=True).tolist()):
        at = slice(ends[low], ends[high])
        used, row = np.unique(share.columns[at], return_inverse=True)
        if (high - low) * len(used) <= MOST_DENSE:
            rows = np.zeros((len(used), high - low))
            rows[row, np.arange(high - low).repeat(share.lengths[low:high])] = values[at]
        else:
            rows = Matrix((values[at], row, ends[low : high + 1] - ends[low]), shape=(high - low, len(used))).T
        blocks.append(hosvd(rows, share.cells[low:high], share.totals[low:high], bins, least_energy))
    return [one for one in blocks if one]
