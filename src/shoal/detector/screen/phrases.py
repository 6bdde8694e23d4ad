"""Repeated pairs of words that users share. They expose campaigns whose single words are ordinary."""

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import blocks, distinct, firsts, ranges, runs
from shoal.collectives.keyed_sum import Ask, narrowed
from shoal.detector.chance import sigmas
from shoal.detector.index.tokens import MESSAGE_BITS, WORD_BITS, Index
from shoal.records.record import mixed

NEIGHBOURS = 4
"""A word pairs with this many of its message's repeated words, the next in order of hash, to keep the cost linear."""
PHRASE_SIGMAS, CLEAR_SIGMAS = 3.5, 4.5
ORDINARY = 200
"""A word with this many uses for each user of a phrase is mostly said by other people."""

_MIX = np.uint64(0x9E3779B97F4A7C15)
_WORD_MASK = np.uint64((1 << WORD_BITS) - 1)
_PAIR_MASK = np.uint64(2**64 - 2**24)
"""The bits of a pair's hash that travel."""


class Phrases:
    """Of the repeats in `said`, with the message above the word. `tokens` reads the result of its `ask`."""

    def __init__(self, index: Index, said: Array) -> None:
        said.sort()
        said = said.compress(_has_twin(said >> np.uint64(WORD_BITS)))
        user = index.user.take((said >> np.uint64(WORD_BITS)).view(np.int64))
        pair, self._times, self._halves = repeated_pairs(said, user)
        self._index, self._said = index, said
        self.ask = Ask.of(pair, np.ones(len(pair), bool), lambda _, users: narrowed(users))

    def tokens(self, users: Array) -> tuple[Array, Array]:
        """The halves of pairs that more users repeat than chance allows; and if far more, their ordinary words."""
        index, totals, shared = self._index, self._index.totals, np.flatnonzero(users >= 2)
        starts, times, users = (np.cumsum(self._times) - self._times)[shared], self._times[shared], users[shared] + 0.0
        order, words = in_order(self._said[self._halves[:, starts].ravel()] & _WORD_MASK)
        uses = np.empty((2, len(shared)))
        uses.put(order, index.uses_of(words))
        together = uses[0] / totals.messages * uses[1] / totals.users
        chance = np.minimum(np.square(4 * together), 0.25)
        surprise = sigmas(users - 1, totals.users, chance + 0.002 / max(totals.users, 1))

        def halves(chosen: Array) -> Array:
            sides = zip(self._halves, np.broadcast_to(chosen, uses.shape), strict=True)
            said = self._said[np.concatenate([side[ranges(starts[which], times[which])] for side, which in sides])]
            return distinct(said << np.uint64(MESSAGE_BITS) | said >> np.uint64(WORD_BITS))

        return halves(surprise > PHRASE_SIGMAS), halves((surprise > CLEAR_SIGMAS) & (uses > ORDINARY * users))


def repeated_pairs(said: Array, user: Array) -> list[Array]:
    """Each pair that a user repeats: its hash, and how many times. Then the two places of each of those uses in turn.

    `said` has sorted tokens, with the message above the word. A few users are paired at a time.
    """
    parts = [_pairs_among(said[at], user[at], at.start) for at in blocks(user.view(np.uint32), 0)]
    return [np.concatenate(column, axis=-1) for column in zip(*parts, strict=True)]


def _pairs_among(said: Array, user: Array, first: int) -> tuple[Array, Array, Array]:
    message, word = (said >> np.uint64(WORD_BITS)).astype(np.uint32), (said & _WORD_MASK) * _MIX
    lefts = [np.flatnonzero(message[gap:] == message[:-gap]) for gap in range(1, NEIGHBOURS + 1)]
    left, right = np.concatenate(lefts), np.concatenate([left + gap for gap, left in enumerate(lefts, 1)])
    order, of_user = in_order((word * _MIX + mixed(user.astype(np.uint64))).take(left) + word.take(right))
    repeated = np.flatnonzero(_has_twin(of_user))
    order, (starts, times) = order.take(repeated), runs(of_user.take(repeated))
    left, right = left.take(order), right.take(order)
    pair = word.take(left.take(starts)) * _MIX + word.take(right.take(starts)) & _PAIR_MASK
    return pair, times, np.stack([left, right], dtype=np.uint32, casting="unsafe") + np.uint32(first)


def _has_twin(ordered: Array) -> Array:
    is_first = np.append(firsts(ordered), True)
    return np.asarray(~(is_first[:-1] & is_first[1:]))
