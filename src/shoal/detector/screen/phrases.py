"""Repeated pairs of words that users share. They expose campaigns whose single words are ordinary."""

from enum import IntEnum

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import IN_CACHE, blocks, runs
from shoal.collectives.keyed_sum import Ask
from shoal.detector.chance import sigmas
from shoal.detector.index.tokens import Index
from shoal.native import pairs

NEIGHBOURS = 4
"""A word pairs with this many of its message's repeated words, the next in order of hash, to keep the cost linear."""
PHRASE_SIGMAS, CLEAR_SIGMAS = 3.5, 4.5
ORDINARY = 200
"""A word with this many uses for each user of a phrase is mostly said by other people."""


class Phrase(IntEnum):
    NONE = 0
    SHARED = 1
    """Half of a pair that more users repeat than chance allows."""
    CLEAR = 2
    """Far more, and the word is an ordinary one."""


def in_shared_phrases(index: Index, word: Array, message: Array, repeated: Array) -> Ask:
    """For tokens in order of word: the `Phrase` that each is in."""
    pair, new_user, halves = _all_pairs(index, word, message, repeated)

    def by_token(users: Array) -> Array:
        totals, (starts, lengths), result = index.totals, runs(word), np.zeros(len(word), np.uint8)
        all_uses, shared = np.repeat(index.uses_of(word.take(starts)), lengths), np.flatnonzero(users >= 2)
        clear = []
        for some in np.array_split(shared, len(shared) // IN_CACHE + 1):
            uses = all_uses.take(halves[:, some])
            together = uses[0] / totals.messages * uses[1] / totals.users
            chance = np.minimum(np.square(4 * together), 0.25)
            surprise = sigmas(users[some] - 1, totals.users, chance + 0.002 / totals.users)
            result[halves[:, some[surprise > PHRASE_SIGMAS]]] = Phrase.SHARED
            clear.append(halves[:, some][(surprise > CLEAR_SIGMAS) & (uses > ORDINARY * users[some])])
        result[np.concatenate(clear)] = Phrase.CLEAR
        return result

    return Ask.of(pair, new_user, lambda _, users: users).then(by_token)


def _all_pairs(index: Index, word: Array, message: Array, repeated: Array) -> list[Array]:
    """A central run has millions of pairs, so they are made a few users at a time."""
    at = np.flatnonzero(repeated)
    at |= np.left_shift(message[repeated], 32, dtype=np.int64)
    at.sort()
    at = at.astype(np.uint32)
    user = index.user[message[at]]
    parts = [_repeated_pairs(at[block], word, message, user[block]) for block in blocks(user.view(np.uint32), 0)]
    del at, user
    return [np.concatenate(column, axis=-1) for column in zip(*parts, strict=True)]


def _repeated_pairs(at: Array, word: Array, message: Array, user: Array) -> tuple[Array, Array, Array]:
    """Each use of a pair that its user repeats: the pair's hash, whether it is that user's first, and its two tokens.

    `at` is all the repeated tokens of some users, in order of message.
    """
    most = NEIGHBOURS * len(at)
    pair, is_first, halves = np.empty(most, np.uint64), np.empty(most, bool), np.empty((most, 2), np.uint32)
    found = pairs.repeated(word.take(at), message.take(at), user, NEIGHBOURS, pair, is_first, halves)
    return pair[:found].copy(), is_first[:found].copy(), at.take(halves[:found].T)
