"""From screened entries to candidates: scale them into a tensor, run Tucker3, and read a seed from each component."""

from dataclasses import dataclass

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, firsts, merge_rows, runs
from shoal.collectives.team import Team
from shoal.detector.index.bins import BIN_BITS
from shoal.detector.index.tokens import Index
from shoal.detector.screen.entries import FULL_WEIGHT, Entries
from shoal.detector.screen.marks import FEWEST_USERS
from shoal.records.question import Merge
from shoal.tucker.decompose import Model, Ranks, Sparse, decompose, rotate

MAX_KEYWORDS = 2048
SPELLS = 4
"""Entries in no burst go to the first bin of their quarter of the range. A cell to each would link nobody."""
_ENTRY = 16 * FULL_WEIGHT
"""The mass of one entry of full weight."""
USER_FLOOR, CELL_FLOOR = 2 * _ENTRY, 6 * _ENTRY
"""Added to a user's and a cell's mass before scaling, so that a few stray entries make a weak component."""

MOST_REPEATS = 2
"""One user's entries in one cell count as at most this many, so that only several users can fill a cell."""


@dataclass(frozen=True)
class Seed:
    """This seat's messages that a component stands for, and about how many users it has in the whole team."""

    messages: Array
    size: float


def propose(index: Index, entries: Entries, ranks: Ranks, merge: Merge, team: Team) -> tuple[list[Seed], float]:
    """A seed for each component, and the model's fit."""
    with team.phase("scale", "counts"):
        tensor, message = scaled_tensor(index, entries, team)
    with team.phase("tucker", "factors"):
        model = rotate(decompose(tensor, ranks, team, merge), team)
        return _seeds(model, tensor, message, team), model.fit


def scaled_tensor(index: Index, entries: Entries, team: Team) -> tuple[Sparse, Array]:
    """The tensor of the strongest keywords, and each entry's message.

    Dividing by the roots of a user's and a cell's totals gives any tight group a singular value near 1, whatever its
    size, so large groups do not crowd out small ones.
    """
    word, user, bin_ = entries.keyword, index.user[entries.message], index.bin[entries.message]
    spell = -(-len(index.bins) // SPELLS)
    bin_ = np.where(entries.timed, bin_, bin_ - bin_ % spell)
    new_user = firsts(word) | firsts(user)
    mass = _masses(entries.weight, new_user, bin_)
    own = np.bincount(user, mass, len(index.activity))[user]
    user_total = own + _ENTRY * np.sqrt(index.activity[user]) + USER_FLOOR
    weight = entries.weight / FULL_WEIGHT
    values = np.stack([mass, mass * weight**2 * own / user_total, new_user], 1).astype(np.int32)
    cell_total, strength = team.keyed(word << np.uint64(BIN_BITS) | bin_, values, _weigh, BIN_BITS).T
    words = _strongest(word, strength, team)

    at = np.flatnonzero(np.isin(word, words))
    present = np.zeros(len(index.activity), bool)
    present[user[at]] = True
    tensor = Sparse(
        user=(np.cumsum(present) - 1)[user[at]],
        keyword=np.searchsorted(words, word[at]),
        bin=bin_[at],
        value=weight[at] * mass[at] / np.sqrt(user_total[at] * cell_total[at]),
        shape=(int(present.sum()), len(words), len(index.bins)),
    )
    return tensor, entries.message[at]


def _masses(weight: Array, new_user: Array, bin_: Array) -> Array:
    keys = (np.cumsum(new_user) << BIN_BITS) + bin_
    order = np.argsort(keys)
    lengths = runs(keys[order])[1]
    repeats = np.empty(len(keys), np.int32)
    repeats[order] = np.repeat(lengths, lengths)
    return np.asarray(_ENTRY // FULL_WEIGHT * np.minimum(repeats, MOST_REPEATS) * weight // repeats + 1)


def _weigh(cells: Array, totals: Array) -> Array:
    """Each cell's total, and its word's strength: about the energy of a component made of words like it.

    A word's own energy would favour groups with one word over groups with many.
    """
    mass, filled, users = totals.T
    starts, lengths = runs(cells >> np.uint64(BIN_BITS))
    strength = (
        np.add.reduceat(filled * (1024 * mass // (mass + CELL_FLOOR)), starts) * 1024 // np.add.reduceat(mass, starts)
    )
    strength *= np.add.reduceat(users, starts) >= FEWEST_USERS - 1
    return np.stack([mass + CELL_FLOOR, np.repeat(strength, lengths)], 1).astype(np.float32)


def _strongest(word: Array, strength: Array, team: Team) -> Array:
    def top(parts: list[tuple[Array, Array, Array]]) -> tuple[Array, Array, Array]:
        words, nothing, strengths = merge_rows(parts)
        best = np.argsort(-strengths, kind="stable")[:MAX_KEYWORDS]
        return words[best], nothing[best], strengths[best]

    at = np.flatnonzero(firsts(word) & (strength > 0))
    return team.combine((word[at], np.zeros(len(at), np.uint8), strength[at]), top, lambda best: np.sort(best[0]))


def _seeds(model: Model, tensor: Sparse, message: Array, team: Team) -> list[Seed]:
    """A component's seed is its users who said its strongest keyword, and their messages that load on it.

    A crowded model blends groups into one component. Starting from one keyword picks out one of them.
    """

    def anchor(moments: Array) -> list[tuple[int, int, float, float]]:
        energy = np.square(model.keywords @ model.core).sum(2)
        return [
            (component, int(energy[component].argmax()), cubes / squares, 2 ** np.ceil(np.log2(squares**3 / cubes**2)))
            for component, (squares, cubes) in enumerate(moments.T.tolist())
            if cubes > 0
        ]

    scores = np.maximum(model.users, 0).astype(np.float64)
    by_bin, seeds = model.by_bin(), []
    for component, keyword, typical, size in team.sum(np.stack([(scores**2).sum(0), (scores**3).sum(0)]), anchor):
        chosen = np.zeros(len(scores), bool)
        chosen[tensor.user[tensor.keyword == keyword]] = True
        at = np.flatnonzero((chosen & (scores[:, component] > 0.3 * typical))[tensor.user])
        loading = np.einsum("ek,ek->e", model.keywords[tensor.keyword[at]], by_bin[tensor.bin[at], :, component])
        best = np.zeros(len(scores), loading.dtype)
        np.maximum.at(best, tensor.user[at], loading)
        seeds.append(Seed(distinct(message[at[loading > 0.2 * best[tensor.user[at]]]]), size))
    return seeds
