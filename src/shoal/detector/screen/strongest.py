"""Bounds what one text and one user add to the tensor, so that a paste crowds out nobody else's keywords."""

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import firsts, runs, times_each

WORDS_A_MESSAGE = 16
WORDS_A_USER = 64
"""Room for a group that takes eight new words in each of eight waves. Confirming learns any that were left out."""


def within_bounds(word: Array, message: Array, user: Array, weight: Array) -> Array:
    """Which of the entries to keep. They are in order of word and user.

    The heaviest stay. Of equals it is those of lowest hash, so that all who paste one text keep the same words.
    """
    is_kept = times_each(message, message.max(initial=0) + 1) <= WORDS_A_MESSAGE
    crowded = np.flatnonzero(~is_kept)
    is_kept[crowded] = is_among_heaviest(message[crowded], weight[crowded], WORDS_A_MESSAGE)
    words = np.bincount(user[firsts(word) | firsts(user)])
    some = np.flatnonzero(is_kept & (words > WORDS_A_USER).take(user))
    starts, lengths = runs(np.cumsum(firsts(word[some]) | firsts(user[some])))
    heaviest = np.maximum.reduceat(weight[some], starts).astype(np.int32) * np.minimum(lengths, 2)
    is_kept[some] = np.repeat(is_among_heaviest(user[some[starts]], heaviest, WORDS_A_USER), lengths)
    return np.asarray(is_kept)


def is_among_heaviest(owner: Array, weight: Array, most: int) -> Array:
    crowded = np.flatnonzero(np.bincount(owner)[owner] > most)
    crowded = crowded[np.lexsort((-weight[crowded].astype(np.int32), owner[crowded]))]
    starts, lengths = runs(owner[crowded])
    is_kept = np.ones(len(owner), bool)
    is_kept[crowded] = np.arange(len(crowded)) - np.repeat(starts, lengths) < most
    return is_kept
