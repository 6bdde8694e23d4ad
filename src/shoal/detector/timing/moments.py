"""Sets of ticks in which the same people speak, read from Gram matrices of users x ticks."""

import functools
from typing import NamedTuple

import numpy as np
import scipy.linalg

from shoal.arrays import Array
from shoal.detector.index.tokens import Index
from shoal.native import ticks as native
from shoal.tucker.varimax import tie_breaks

MOST_TICKS = 480
FEWEST_WAVES, MOST_WAVES = 5, 64
WAVE_GAP = 4
"""Ticks that are further apart are in different waves."""
SET_TICKS = 60
STARTS, STEPS, FINALISTS = 12, 12, 4
"""So many eigenvectors are sharpened, with either sign, and the best few for as many steps again."""
BLUR = 0.25
"""A moment seldom falls within one tick, so each tick takes this much from its neighbours."""
ABOVE_NOISE = 0.85
"""About the strength of the best set in pure noise, whose largest eigenvalue is 2."""
TIE_BREAK = 1e-4
"""Equal crews give equal sets. Weights that differ by a millionth decide between them, and rounding is far smaller."""
NOUGHT = 1e-6
"""Less is rounding, which the search would otherwise blow up into a start."""

_MASK_WORDS = 8


class SpokenTicks(NamedTuple):
    """Each message's `tick`, the messages in each tick, and for each user a bit for each tick in which they spoke."""

    tick: Array
    volume: Array
    masks: Array

    @classmethod
    def of(cls, index: Index, per_bin: int, messages: Array | slice = slice(None)) -> "SpokenTicks":
        row, bins, masks = index.row[messages], index.bins, np.zeros((len(index.activity), _MASK_WORDS), np.uint64)
        spoken = cls(np.empty(len(row), np.uint16), np.zeros(per_bin * len(bins), np.int64), masks)
        said = index.table.ts, row, index.bin[messages], index.user[messages]
        native.mark(*said, bins.start, bins.length_s, per_bin, *spoken)
        return spoken


def between_ticks(masks: Array, bins: int, per_bin: int) -> Array:
    """Users who spoke in both of two ticks, weighed in two ways. Each row is an upper triangle.

    The first only makes the talkative count for less. The second shows moments that are a bin or more apart, in a
    network several times as large.
    """
    ticks = per_bin * bins
    triangles = np.zeros((ticks * (ticks + 1) // 2, 2), np.int32)
    native.between(masks, per_bin, ticks, triangles)
    return triangles.T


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
        sets = _sharpened(matrix, sets[:, np.argsort((sets * (matrix @ sets)).sum(0))[-FINALISTS:]])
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
