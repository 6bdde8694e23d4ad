"""Sets of ticks in which the same people speak, read from Gram matrices of users x ticks."""

import functools

import numpy as np
import scipy.linalg

from shoal.arrays import Array
from shoal.arrays.runs import distinct, runs
from shoal.detector.index.tokens import Index
from shoal.native import gram
from shoal.tucker.varimax import tie_breaks

MOST_TICKS = 480
FEWEST_WAVES, MOST_WAVES = 5, 64
WAVE_GAP = 4
"""Ticks that are further apart are in different waves."""
SET_TICKS = 60
STARTS, STEPS = 12, 12
BLUR = 0.25
"""A moment seldom falls within one tick, so each tick takes this much from its neighbours."""
ABOVE_NOISE = 0.85
"""About the strength of the best set in pure noise, whose largest eigenvalue is 2."""
TIE_BREAK = 1e-4
"""Equal crews give equal sets. Weights that differ by a millionth decide between them, and rounding is far smaller."""
NOUGHT = 1e-6
"""Less is rounding, which the search would otherwise blow up into a start."""

_TICK_BITS = (2 * MOST_TICKS).bit_length()
_SPELL = 64
"""What the messages of one spell share, in fixed point."""


def between_ticks(index: Index, tick: Array, per_bin: int, free: Array) -> Array:
    """Users with `free` messages in both of two ticks, weighed in two ways. Each row is an upper triangle.

    The first only makes the talkative count for less. The second shows moments that are a bin or more apart, in a
    network several times as large.
    """
    ticks = per_bin * len(index.bins)
    wanted = free & ((index.activity >= FEWEST_WAVES) & (index.activity <= MOST_WAVES))[index.user]
    keys = distinct(index.user[wanted].astype(np.int64) << _TICK_BITS | tick[wanted])
    starts, lengths = runs(keys >> _TICK_BITS)

    said = (keys & (1 << _TICK_BITS) - 1).astype(np.int32), lengths.astype(np.int32)
    evenly = np.repeat((256 // (lengths + 8)).astype(np.int32), lengths)
    apart = _by_spells(keys, per_bin, starts, lengths).astype(np.int32)
    triangles = np.zeros((2, ticks * (ticks + 1) // 2), np.int32)
    gram.add(*said, np.ones_like(evenly), evenly, ticks, triangles[0])
    gram.add(*said, apart, apart, ticks, triangles[1])
    return triangles


def _by_spells(keys: Array, per_bin: int, starts: Array, lengths: Array) -> Array:
    """People talk in spells, and a group's moments fall outside them. So a user's ticks within a bin of each other
    share one weight, which grows with the square of the user's spells: 1 for four spells, and 4 for eight.
    """
    ends = np.searchsorted(keys, keys + per_bin, "right")
    begins = np.cumsum(np.bincount(ends, minlength=len(keys)))[: len(keys)]
    share = _SPELL // (ends - begins)
    return np.asarray(share * np.repeat(np.add.reduceat(share, starts) ** 2, lengths) // (16 * _SPELL**3))


def shared_moments(triangle: Array, bins: int, per_bin: int, most: int) -> list[tuple[Array, Array]]:
    """Up to `most` sets above noise: their ticks, and a guess at the share of their members who speak in each."""
    return _sets(_beyond_chance(triangle, bins, per_bin), most)


def waves_of(ticks: Array) -> Array:
    """Each tick's wave, numbered in order of time."""
    ordered = np.sort(ticks)
    return np.asarray(np.cumsum(np.diff(ordered, prepend=ordered[:1]) > WAVE_GAP)[np.searchsorted(ordered, ticks)])


@functools.lru_cache(4)
def _upper(ticks: int) -> Array:
    return np.triu(np.ones((ticks, ticks), bool))


def _beyond_chance(triangle: Array, bins: int, per_bin: int) -> Array:
    """The whole matrix, scaled so that noise alone gives a row an energy of 1.

    Ticks are compared with their own bin, and only across distant bins, because people talk in spells.
    """
    upper = _upper(bins * per_bin)
    between = np.zeros(upper.shape)
    between[upper] = between.T[upper] = triangle
    alone = np.diag(between).reshape(bins, per_bin)
    shares = alone / np.maximum(alone.sum(1, keepdims=True), 1)
    blocks = between.reshape(bins, per_bin, bins, per_bin)
    blocks = blocks - blocks.sum(3, keepdims=True) * shares
    blocks = blocks - blocks.sum(1, keepdims=True) * shares[:, :, None, None]
    distant = np.abs(np.arange(bins)[:, None] - np.arange(bins)) > 1
    scale = 1 / np.sqrt(np.maximum(alone.ravel(), alone.mean() / 4 + 1))
    matrix = (blocks * distant[:, None, :, None]).reshape(between.shape) * scale * scale[:, None]
    energy = np.square(matrix).sum(1)
    return np.asarray(matrix / np.sqrt(np.median(energy) or energy.mean() or 1))


def _sets(matrix: Array, most: int) -> list[tuple[Array, Array]]:
    """The strongest first. Each set's ticks are cleared from the matrix, or the search would find it again."""
    apart = 1 + (tie_breaks(np.arange(len(matrix))) - 1) * TIE_BREAK
    matrix = matrix * apart * apart[:, None]
    energies, strongest = scipy.linalg.eigh(matrix, subset_by_index=(len(matrix) - STARTS, len(matrix) - 1))
    strongest *= (energies > NOUGHT) & (np.abs(strongest) > NOUGHT)
    found = []
    for _ in range(most):
        sets = _sharpened(matrix, np.hstack([strongest, -strongest]))
        pulls = matrix @ sets
        strengths = (sets * pulls).sum(0)
        best = strengths.argmax()
        if strengths[best] <= ABOVE_NOISE:
            break
        pull = pulls[:, best] * (sets[:, best] > 0)
        at = np.flatnonzero(pull > 0.3 * pull.max())
        if waves_of(at).max() + 1 >= FEWEST_WAVES:
            found.append((at, 0.6 * pull[at] / pull.max()))
        matrix[at] = matrix[:, at] = 0
    return found


def _sharpened(matrix: Array, sets: Array) -> Array:
    """Power iteration on each column, kept positive and to a few ticks. It finds sets that no eigenvector shows."""
    cut = len(matrix) - min(SET_TICKS, len(matrix) // 2)
    for _ in range(STEPS):
        pulls = matrix @ sets
        spilled = BLUR * pulls
        pulls[1:] += spilled[:-1]
        pulls[:-1] += spilled[1:]
        sets = np.maximum(pulls - np.sort(pulls.T)[:, cut], 0)
        sets /= np.maximum(np.linalg.norm(sets, axis=0), 1e-12)
    return sets
