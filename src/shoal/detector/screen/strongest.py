"""Bounds what one text and one user add to the tensor, so that a paste crowds out nobody else's keywords."""

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import firsts, runs

WORDS_A_MESSAGE = 16
WORDS_A_USER = 64
"""Room for a group that takes eight new words in each of eight waves. Confirming learns any that were left out."""


def within_bounds(word: Array, message: Array, user: Array, weight: Array) -> Array:
    """The places of the entries to keep, which are in order of word and user.

    The heaviest stay. Of equals it is those of lowest hash, so that all who paste one text keep the same words.
    """
    kept = np.flatnonzero(is_among_heaviest(message, weight, WORDS_A_MESSAGE))
    starts, lengths = runs(np.cumsum(firsts(word[kept]) | firsts(user[kept])))
    heaviest = np.maximum.reduceat(weight[kept], starts).astype(np.int32) * np.minimum(lengths, 2)
    return np.compress(np.repeat(is_among_heaviest(user[kept[starts]], heaviest, WORDS_A_USER), lengths), kept)


def is_among_heaviest(owner: Array, weight: Array, most: int) -> Array:
    crowded = np.flatnonzero(np.bincount(owner)[owner] > most)
    crowded = crowded[np.lexsort((-weight[crowded].astype(np.int32), owner[crowded]))]
    starts, lengths = runs(owner[crowded])
    is_kept = np.ones(len(owner), bool)
    is_kept[crowded] = np.arange(len(crowded)) - np.repeat(starts, lengths) < most
    return is_kept
