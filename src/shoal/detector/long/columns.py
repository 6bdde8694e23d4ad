"""Small operations on integer columns that the steps of the long pass share."""

from collections.abc import Sequence

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from shoal.arrays import Array
from shoal.arrays.runs import firsts
from shoal.collectives.keyed_sum import Ask
from shoal.collectives.team import Team
from shoal.detector.chance import sigmas

WHOLE = 1000
"""Shares are counted in thousandths, so that their sums are the same in any order."""
LOW_HALF = (1 << 32) - 1


def paired(high: Array, low: Array) -> Array:
    """Two numbers as one, which sorts by the first and then the second."""
    return np.asarray(high.astype(np.int64) << 32 | low.astype(np.int64))


def places(column: Array) -> Array:
    """Each value's place in its run of equal values."""
    at = np.arange(len(column))
    return np.asarray(at - np.maximum.accumulate(at * firsts(column)))


def totals_by(group: Array, values: Array, groups: int) -> Array:
    """The integer total of each group's values."""
    return np.bincount(group, values, groups).astype(np.int64)


def run_totals(is_first: Array, values: Array) -> Array:
    """For each row, the total of the values in its run."""
    return np.asarray(np.add.reduceat(values, np.flatnonzero(is_first), dtype=np.int64)[np.cumsum(is_first) - 1])


def looked_up(keys: Array, values: Array, wanted: Array) -> Array:
    """The value of each wanted key among the sorted `keys`, or 0."""
    if not len(keys):
        return np.zeros(len(wanted), values.dtype)
    at = np.minimum(np.searchsorted(keys, wanted), len(keys) - 1)
    return np.asarray(values[at] * (keys[at] == wanted))


def surprise(hits: Array, tries: Array, chance: Array | float) -> Array:
    """About minus the natural log of the chance of so many hits."""
    return np.asarray(np.round(sigmas(hits, tries, chance) ** 2 / 2, 3))


def end_to_end(parts: Sequence[Sequence[Array]]) -> list[Array]:
    """Joins tables that have the same columns."""
    return [np.concatenate(column) for column in zip(*parts, strict=True)]


def components(one: Array, other: Array, count: int) -> Array:
    """For each of so many things, the first that it is linked to, through any number of these pairs."""
    label = connected_components(coo_array((np.ones(len(one)), (one, other)), (count, count)), directed=False)[1]
    return np.asarray(np.unique(label, return_index=True)[1][label])


def least(parts: list[Array]) -> Array:
    """The merge that keeps the smallest value in each place."""
    return np.asarray(np.minimum.reduce(parts))


def cheapest(among: Array, cost: Array, budget: float) -> Array:
    """Takes the cheapest in turn, until the budget is spent."""
    order, taken = np.argsort(cost * among, kind="stable"), np.zeros(len(cost), bool)
    taken[order] = np.cumulative_sum((cost * among)[order], include_initial=True)[:-1] < budget
    return np.asarray(taken & among)


def at_owners(team: Team, keys: Array, values: Array, route_shift: int = 0) -> list[Array]:
    """Adds values up by key, and gives each seat the sorted keys that it owns, and their totals.

    A key has the same owner in every call on a team of one shape. Keys are scrambled for that: a summary keeps a busy
    talker's lowest, so the owner of the lowest range would get a fixed share of the whole network's.
    """
    blocks = [(keys[:0], np.zeros((0, *values.shape[1:]), np.int64))]

    def keep(some: Array, totals: Array) -> Array:
        blocks.append((some, totals))
        return np.zeros(len(some), bool)

    team.ask((Ask.scrambled if team.size > 1 else Ask.of)(keys, values, keep, route_shift))
    keys, totals = end_to_end(blocks)
    order = np.argsort(keys, kind="stable")  # which is quick, since each block is in order
    return [keys[order], totals.take(order, axis=0)]
