"""Whether a keyword's users have other keywords in common. A group's do; those who merely share a habit do not.

In a large network most of what the screen keeps is such habits, and they need not reach Tucker3. Each user's other
keywords are hashed to a few signs (SimHash), which add up over a keyword's users only as far as they agree.
"""

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import IN_CACHE, firsts, runs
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
_PAIRS_AT_ONCE = IN_CACHE // 8


def in_company(keyword: Array, user: Array, timed: Array, weight: Array) -> Ask:
    """For each entry, in order of keyword and user, whether its keyword's users are alike.

    Those who said it in a burst have the time in common. If they are half of its users, so do the rest.
    """
    pairs = np.flatnonzero(firsts(keyword) | firsts(user))
    entries = np.diff(pairs, append=len(keyword))
    keyword, user, timed = keyword[pairs], user[pairs], np.logical_or.reduceat(timed, pairs)
    weight = np.add.reduceat(weight, pairs, dtype=np.int32)
    starts, lengths = runs(keyword)
    others = _other_signs(keyword[starts], lengths, user, weight)
    decided = np.bitwise_count(np.packbits(others != 0).view(f"u{SIGNS // 8}"))
    times = np.ceil(np.sqrt(weight / FULL_WEIGHT)).astype(np.int32) * (decided > 0)
    by_keyword = Matrix((times, np.arange(len(times)), np.append(starts, len(times))), (len(starts), len(times)))
    columns = others + 1, decided > 0, times, times * decided
    in_bursts = np.add.reduceat(timed, starts, dtype=np.int32)
    totals = np.column_stack([*(by_keyword @ column for column in columns), in_bursts, lengths])
    return Ask.scrambled(keyword[starts], totals, _alike).then(
        lambda alike: np.repeat(np.repeat(alike, lengths) | timed, entries)
    )


def _other_signs(keywords: Array, lengths: Array, user: Array, weight: Array) -> Array:
    """For each of each keyword's `lengths` users, the signs of the weighted sum of their other keywords' signs."""
    bits = np.unpackbits(mixed(~keywords).astype("<u8").view(np.uint8).reshape(-1, 8), axis=1, count=SIGNS)
    signs = 2 * bits.astype(np.int32) - 1
    said = Matrix(
        (weight, user, np.cumulative_sum(lengths, include_initial=True)), (len(keywords), user.max(initial=0) + 1)
    )
    sums, keyword = said.T @ signs, np.repeat(np.arange(len(keywords)), lengths)
    others = np.empty((len(user), SIGNS), np.int8)
    for first in range(0, len(user), _PAIRS_AT_ONCE):
        at = slice(first, first + _PAIRS_AT_ONCE)
        rest = sums.take(user[at], axis=0)
        rest -= np.repeat(weight[at], SIGNS).reshape(-1, SIGNS) * signs.take(keyword[at], axis=0)
        others[at] = (rest > 0).view(np.int8) - (rest < 0).view(np.int8)
    return others


def _alike(_: Array, totals: Array) -> Array:
    """Likeness is the mean product of two different users' signs."""
    weight, squares, alone, in_bursts, users = totals[:, SIGNS:].T
    together = np.square(totals[:, :SIGNS] - weight[:, None]).sum(1) - alone
    pairs = weight**2 - squares
    least = np.minimum(ENOUGH_LIKENESS * pairs, LIKENESS_BY_CHANCE * pairs + MARGIN * squares)
    return np.asarray(((together > SIGNS * least) & (pairs > squares)) | (2 * in_bursts >= users))
