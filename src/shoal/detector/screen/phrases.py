"""Repeated pairs of words that users share. They expose campaigns whose single words are ordinary."""

from enum import IntEnum

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import IN_CACHE, blocks, firsts, runs
from shoal.collectives.keyed_sum import Ask
from shoal.detector.chance import sigmas
from shoal.detector.index.tokens import Index

NEIGHBOURS = 4
"""A word pairs with this many of its message's repeated words, the next in order of hash, to keep the cost linear."""
PHRASE_SIGMAS, CLEAR_SIGMAS = 3.5, 4.5
ORDINARY = 200
"""A word with this many uses for each user of a phrase is mostly said by other people."""

_MIX = np.uint64(0x9E3779B97F4A7C15)
_PAIR_MASK = np.uint64(2**64 - 2**24)
"""The bits of a pair's hash that travel."""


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
    word, message = word.take(at), message.take(at)
    lefts = [np.flatnonzero(message[gap:] == message[:-gap]) for gap in range(1, NEIGHBOURS + 1)]
    left, right = np.concatenate(lefts), np.concatenate([left + gap for gap, left in enumerate(lefts, 1)])
    pair = (word.take(left) * _MIX + word.take(right)) * _MIX & _PAIR_MASK
    order, of_user = in_order(pair + user.take(left).astype(np.uint64) * _MIX)
    is_first = firsts(of_user)
    repeated = np.flatnonzero(~is_first | np.append(~is_first[1:], False))
    order = order.take(repeated)
    return pair.take(order), is_first.take(repeated), at.take(np.stack([left.take(order), right.take(order)]))
