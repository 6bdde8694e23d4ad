"""From screened entries to candidates: scale them into a tensor, run Tucker3, and read a seed from each component."""

from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, ranges, runs
from shoal.collectives.team import Team
from shoal.detector.index.tokens import Index
from shoal.detector.scale import CLEAR, Floors, scaled
from shoal.detector.screen.entries import Entries
from shoal.tucker.decompose import decompose
from shoal.tucker.hosvd import Block
from shoal.tucker.tensor import Sparse
from shoal.tucker.varimax import tie_breaks

FEWEST_SAYERS = 3
LEAST_LOADING = 0.2003
"""Of a component's largest. The cells with less are not sent to the seats."""
LEAST_SCORE = 0.3003
"""Of the score of a component's typical user."""
_LARGEST = 126.9
"""What a component's largest weight travels as, in one byte."""


@dataclass(frozen=True)
class Seed:
    """This seat's messages that a component stands for, and about how many users it has in the whole team."""

    messages: Array
    size: float


class _Components(NamedTuple):
    """The first four have an item for each component, and the rest for each of its `lengths` cells.

    An anchor is the component's strongest keyword. A user's score is their row times the `weights`.
    """

    sizes: Array
    anchors: Array
    least_scores: Array
    lengths: Array
    cells: Array
    weights: Array
    loads: Array


def propose(index: Index, entries: Entries, team: Team, floors: Floors = CLEAR) -> tuple[list[Seed], float]:
    """A seed for each component, and the model's fit."""
    with team.phase("scale", "counts"):
        tensor, message, stands_for = scaled(index, entries, team, floors)
    with team.phase("tucker", "factors"):
        model = decompose(tensor, floors.component, team, lambda block: _components(block, floors), stands_for)
        joined = [np.concatenate(column) for column in zip(*model.blocks, strict=True)] if model else []
        columns, fit = team.broadcast((joined, model.fit) if model else None)
        return _seeds(_Components(*columns), tensor, message) if columns else [], fit


def _components(block: Block, floors: Floors) -> _Components:
    """A cell's loading over its total is the mean score of those who said it. Squared scores add up to 1."""
    keyword, bin_ = np.divmod(block.cells, len(block.time_factor))
    keyword = np.searchsorted(block.variables, keyword)
    loadings = block.loadings()[:, keyword, bin_].clip(0)
    energy = np.square(loadings)
    anchor = (np.add.reduceat(energy, runs(keyword)[0], axis=1) * tie_breaks(block.variables)).argmax(1)
    breadth = (energy * (keyword != anchor[:, None])).sum(1)
    energy *= keyword == anchor[:, None]
    typical = (energy * loadings / block.totals).sum(1) / (energy.sum(1) + np.finfo(float).tiny)
    sizes = np.round(np.maximum(typical, 1e-4) ** -2 + 0.0123)
    many = (sizes >= FEWEST_SAYERS) & (typical > 0) & (breadth >= floors.breadth)
    weights, loadings = block.projection.T[many], loadings[many]
    scale = _LARGEST / np.abs(weights).max(1)
    weights = weights * scale[:, None]
    loads = loadings > LEAST_LOADING * loadings.max(1, keepdims=True)
    kept = loads | (np.abs(weights) > LEAST_LOADING * _LARGEST)
    return _Components(
        sizes[many].astype(np.int32),
        block.variables[anchor[many]],
        LEAST_SCORE * typical[many] * scale,
        kept.sum(1),
        block.cells[kept.nonzero()[1]],
        np.round(weights[kept]).astype(np.int8),
        loads[kept],
    )


def _seeds(components: _Components, tensor: Sparse, message: Array) -> list[Seed]:
    """A component's seed is its users who said its strongest keyword, and their messages that load on it.

    A component may blend groups that share words. Starting from one keyword picks out one of them.
    """
    order = np.argsort(tensor.cell)
    starts, ends = (np.searchsorted(tensor.cell[order], components.cells, side) for side in ("left", "right"))
    entry, cell = order[ranges(starts, ends - starts)], np.repeat(np.arange(len(starts)), ends - starts)
    count = len(components.sizes)
    component = np.repeat(np.arange(count), components.lengths)[cell]
    pairs, pair = np.unique(component << 32 | tensor.subject[entry], return_inverse=True)
    score = np.bincount(pair, tensor.value[entry] * components.weights[cell])
    anchored = np.bincount(pair, tensor.variable[entry] == components.anchors[component]) > 0
    chosen = (anchored & (score > components.least_scores[pairs >> 32]))[pair] & components.loads[cell]
    of_seed, messages = np.divmod(distinct(component[chosen] << 32 | message[entry[chosen]]), 1 << 32)
    edges = pairwise(np.searchsorted(of_seed, np.arange(count + 1)).tolist())
    return [Seed(messages[low:high], size) for (low, high), size in zip(edges, components.sizes.tolist(), strict=True)]
