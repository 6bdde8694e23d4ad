"""Whether a keyword's users have other keywords in common. A group's do; those who merely share a habit do not.

In a large network most of what the screen keeps is such habits, and they need not reach Tucker3. Each user's other
keywords are hashed to a few signs (SimHash), which add up over a keyword's users only as far as they agree.
"""

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, runs
from shoal.collectives.keyed_sum import Ask
from shoal.detector.screen.entries import FULL_WEIGHT
from shoal.records.record import mixed
from shoal.tucker.tensor import Matrix

SIGNS = 32
LIKENESS_BY_CHANCE = 0.03
"""Strangers share popular keywords. A group's members have a likeness of 0.3 or more."""
MARGIN = 0.8
"""Divided by the number of users, about three times the error of the estimate."""
ENOUGH_LIKENESS = 0.15
"""Asked of so few users that the margin would be more."""


def in_company(keyword: Array, user: Array, timed: Array, weight: Array) -> Ask:
    """For each entry, whether its keyword's users are alike: all of them, or those on its side of `timed`."""
    keywords, users = distinct(keyword), distinct(user)
    side = 2 * np.searchsorted(keywords, keyword) + timed
    said = Matrix((weight, (np.searchsorted(users, user), side)), (len(users), 2 * len(keywords)), np.int32)
    bits = np.unpackbits(mixed(~keywords).astype("<u8").view(np.uint8).reshape(-1, 8), axis=1, count=SIGNS)
    signs = np.repeat(2 * bits.astype(np.int8) - 1, 2, axis=0)
    row = np.repeat(np.arange(len(users)), np.diff(said.indptr))
    pairs, lengths = runs(row * len(keywords) + said.indices // 2)
    own = np.repeat(np.add.reduceat(said.data, pairs), lengths).astype(np.int32)
    others = np.sign((said @ signs)[row] - own[:, None] * signs[said.indices]).astype(np.int8)
    decided = np.count_nonzero(others, axis=1)
    times = np.ceil(np.sqrt(said.data / FULL_WEIGHT)).astype(np.int32) * (decided > 0)
    sides, place = np.unique(said.indices, return_inverse=True)
    by_side = Matrix((times, (place, np.arange(len(row)))), (len(sides), len(row)))
    totals = np.column_stack([by_side @ (others + 1), by_side.sum(1), by_side @ times, by_side @ (times * decided)])
    keys = keywords[sides // 2] << np.uint64(1) | (sides % 2).astype(np.uint64)
    return Ask.scrambled(keys, totals, _alike, 1).then(lambda alike: alike[np.searchsorted(sides, side)])


def _alike(keys: Array, totals: Array) -> Array:
    starts, lengths = runs(keys >> np.uint64(1))
    return np.asarray(_agree(totals) | np.repeat(_agree(np.add.reduceat(totals, starts)), lengths))


def _agree(totals: Array) -> Array:
    """Likeness is the mean product of two different users' signs."""
    weight, squares, alone = totals[:, SIGNS:].T
    together = np.square(totals[:, :SIGNS] - weight[:, None]).sum(1) - alone
    pairs = weight**2 - squares
    least = np.minimum(ENOUGH_LIKENESS * pairs, LIKENESS_BY_CHANCE * pairs + MARGIN * squares)
    return np.asarray((together > SIGNS * least) & (pairs > squares))
