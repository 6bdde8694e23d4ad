"""From screened entries to candidates: scale them into a tensor, run Tucker3, and read a seed from each component."""

from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, ranges, runs
from shoal.collectives.team import Team
from shoal.detector.index.tokens import Index, is_address
from shoal.detector.scale import CELL_FLOOR, CLEAR, ENTRY, FULL_CELL, USER_FLOOR, Floors, Scaled, scaled
from shoal.detector.screen.entries import Entries
from shoal.tucker.decompose import decompose
from shoal.tucker.hosvd import Block
from shoal.tucker.tensor import Sparse
from shoal.tucker.varimax import tie_breaks

FEWEST_SAYERS = 3
WORDS_OF_A_FLOOD = 3
LEAST_LOADING = 0.2003
"""Of a component's largest. The cells with less are not sent to the seats."""
LEAST_SCORE = 0.3003
"""Of the score of a component's typical user."""
FIRST_FACT = 1 << 44
"""The keywords from here on are facts."""
_LARGEST = 126.9
"""What a component's largest weight travels as, in one byte."""
_KINDS = "<i4", "<i8", "<f4", "<i8", "<i8", "i1", "?"
"""Of the columns of `_Components`."""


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

    def packed(self) -> list[bytes]:
        """A live event makes thousands of blocks, and the codec takes far longer over an array than over bytes."""
        return [column.astype(kind, copy=False).tobytes() for column, kind in zip(self, _KINDS, strict=True)]

    @classmethod
    def joined(cls, packed: list[list[bytes]]) -> "_Components":
        return cls._make(map(np.frombuffer, map(b"".join, zip(*packed, strict=True)), _KINDS))

    def take(self, wanted: Array) -> "_Components":
        of_cells = wanted.repeat(self.lengths)
        return _Components(*(column[wanted] for column in self[:4]), *(column[of_cells] for column in self[4:]))


@dataclass(frozen=True)
class FactRows:
    """The screened facts of this seat's people, as further keywords of the tensor. It is a passenger's `Ride`.

    The result is their seeds, which hold people in place of messages. A person's facts are a row apart from their
    words, so that neither changes the other's components.
    """

    person: Array
    key: Array
    total: Array
    """About how many of the team's people have it."""
    draw: Array
    """Each person's, in [0, 1)."""

    def scaled(self, bins: int) -> Scaled:
        """As words are. A fact that has a time has it in its key, so all are in the first bin."""
        of_person, of_cell = np.bincount(self.person)[self.person] * ENTRY, self.total * float(ENTRY)
        value = (ENTRY / np.sqrt((of_person + USER_FLOOR) * (of_cell + CELL_FLOOR))).astype(np.float32)
        keyword = self.key % np.uint64(FIRST_FACT) + np.uint64(FIRST_FACT)
        shape = len(self.draw), 2 * FIRST_FACT, bins
        tensor = Sparse(self.person, keyword, np.zeros(len(value), np.uint8), value, shape)
        stands_for = np.maximum(1, of_cell / FULL_CELL)
        return Scaled(tensor, self.person, np.where(self.draw[self.person] * stands_for < 1, stands_for, 0))

    def alone(self, team: Team) -> list[Seed]:
        return _proposed([self.scaled(1)], team, CLEAR)[0][0]


def propose(index: Index, entries: Entries, team: Team, floors: Floors = CLEAR) -> tuple[list[Seed], float]:
    """A seed for each component of words, and the model's fit to those."""
    with team.phase("scale", "counts"):
        words = scaled(index, entries, team, floors)
    facts = team.passenger.boarding(FactRows) if team.passenger else None
    seeds, fit = _proposed([words, facts.scaled(len(index.bins))] if facts else [words], team, floors)
    if facts and team.passenger:
        team.passenger.deliver(seeds[1])
    return seeds[0], fit


def _proposed(parts: list[Scaled], team: Team, floors: Floors) -> tuple[list[list[Seed]], float]:
    """The seeds of each part of one tensor. The last part may be that of facts."""
    with team.phase("tucker", "factors"):
        whole = Sparse.stacked([part.tensor for part in parts])
        stands_for = np.concatenate([part.stands_for for part in parts])
        model = decompose(
            whole, floors.component, team, lambda block: _components(block, floors).packed(), stands_for, FIRST_FACT
        )
        joined = list(_Components.joined(model.blocks)) if model and model.blocks else []
        columns, fit = team.broadcast((joined, model.fit) if model else None)
        if not columns:
            return [[] for _ in parts], fit
        components = _Components(*columns)
        are_facts = components.anchors >= FIRST_FACT
        own = (components.take(are_facts == (part.tensor.shape[1] == 2 * FIRST_FACT)) for part in parts)
        return [_seeds(its, part.tensor, part.message, floors) for its, part in zip(own, parts, strict=True)], fit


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
        (LEAST_SCORE * typical[many] * scale).astype(np.float32),
        kept.sum(1),
        block.cells[kept.nonzero()[1]],
        np.round(weights[kept]).astype(np.int8),
        loads[kept],
    )


def _seeds(components: _Components, tensor: Sparse, message: Array, floors: Floors) -> list[Seed]:
    """A component's seed is its users who said its strongest keyword, and their messages that load on it.

    A component may blend groups that share words. Starting from one keyword picks out one of them.
    Facts that are screened in pairs blend nobody, and one cohort may have several, so any of those will do.
    """
    order = np.argsort(tensor.cell)
    starts, ends = (np.searchsorted(tensor.cell[order], components.cells, side) for side in ("left", "right"))
    entry, cell = order[ranges(starts, ends - starts)], np.repeat(np.arange(len(starts)), ends - starts)
    count = len(components.sizes)
    component = np.repeat(np.arange(count), components.lengths)[cell]
    pairs, pair = np.unique(component << 32 | tensor.subject[entry], return_inverse=True)
    score = np.bincount(pair, tensor.value[entry] * components.weights[cell])
    anchors = components.anchors[component]
    anchored = np.bincount(pair, (tensor.variable[entry] == anchors) | (anchors >= FIRST_FACT)) > 0
    chosen = (anchored & (score > components.least_scores[pairs >> 32]))[pair] & components.loads[cell]
    component, entry = component[chosen], entry[chosen]
    kept = ~_slices_a_flood(component, entry, message, is_address(tensor.variable[entry]), components.sizes, floors)
    of_seed, messages = np.divmod(distinct(component[kept] << 32 | message[entry[kept]]), 1 << 32)
    edges = pairwise(np.searchsorted(of_seed, np.arange(count + 1)).tolist())
    return [Seed(messages[low:high], size) for (low, high), size in zip(edges, components.sizes.tolist(), strict=True)]


def _slices_a_flood(
    component: Array, entry: Array, message: Array, is_link: Array, sizes: Array, floors: Floors
) -> Array:
    """For entries of seeds: whether their message is a flood's, to which their component adds only one word.

    Each word of a large flood's padding comes in a burst, and would otherwise be followed as a candidate of its own.
    """
    if sizes.max(initial=0) < floors.flood:
        return np.zeros(len(entry), bool)
    said = message[entry]
    _, pair, words = np.unique(component << 32 | said, return_inverse=True, return_counts=True)
    rank = sizes[component].astype(np.int64) << 32 | component
    rank *= (sizes[component] >= floors.flood) & (words[pair] >= WORDS_OF_A_FLOOD)
    largest, is_floods = np.zeros(said.max(initial=0) + 1, np.int64), np.zeros(len(message), bool)
    np.maximum.at(largest, said, rank)
    is_floods[entry[(rank > 0) & (rank == largest[said])]] = True
    added = np.bincount(pair, ~is_floods[entry] * (1 + is_link), len(words))
    return np.asarray((2 * sizes[component] <= largest[said] >> 32) & (added[pair] <= 1))
