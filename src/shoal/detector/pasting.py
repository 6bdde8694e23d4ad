"""Finds the posts that hold the whole of one earlier post, with its padding, and add words to it.

Each raider pads the script afresh, so whoever has another's padding has pasted it. That needs no fixed text, and holds
for somebody who says nothing else.
"""

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import runs
from shoal.collectives.keyed_sum import Ask
from shoal.detector.confirm.profile import PHRASE
from shoal.detector.index.tokens import message_of, word_of
from shoal.records.record import mixed

REACTION_S = 3
"""Nobody reads a post and answers it in so few seconds."""
_TEXT_BITS, _TAG_BITS = 14, 23
"""A post's tag has its number of words, which is under 512, above a hash of them."""
_TAG_MASK = np.uint64((1 << _TAG_BITS) - 1)


class Pasting:
    """A word's *source* is the candidate's shortest post that has it. `second` has an item for each post."""

    def __init__(self, tokens: Array, second: Array) -> None:
        self._post, self._second = message_of(tokens), second
        self._length = np.bincount(self._post, minlength=len(second))
        text = np.bincount(self._post, word_of(tokens) % np.uint64(1 << _TEXT_BITS), len(second)).astype(np.int64)
        self._tag = (self._length << _TEXT_BITS | text % (1 << _TEXT_BITS)).astype(np.uint64)

    def sources(self, words: Array, is_counted: Array) -> Ask:
        """For each token's source: its tag, its senders, and the sum of their seconds.

        `words` are keys for each token's word in its candidate, and one token `is_counted` for each who says it.
        """
        keys = mixed(words) & ~_TAG_MASK | self._tag[self._post]
        ordered = np.sort(keys)
        least = ordered[np.searchsorted(ordered, keys & ~_TAG_MASK)]
        is_source = is_counted & (keys == least)
        return Ask.of(least, np.column_stack([is_source, is_source * self._second[self._post]]), _least, _TAG_BITS)

    def traced(self, sources: Array, is_refrain: Array, is_rare: Array) -> tuple[Array, Array]:
        """Which posts add padding of their own to the refrain, and which hold all of an earlier such post and more."""
        tag, senders, second = sources.T
        is_padding, is_own = is_rare & ~is_refrain & (senders == 1), tag == self._tag[self._post].astype(np.int64)
        is_later = (second + REACTION_S < self._second[self._post]) & (self._length[self._post] > tag >> _TEXT_BITS)
        refrain = np.bincount(self._post[is_refrain], minlength=len(self._second))

        def hold_a_source(tokens: Array) -> Array:
            pairs, padding = np.unique((self._post << _TAG_BITS | tag)[tokens], return_counts=True)
            post, its_length = pairs >> _TAG_BITS, pairs % (1 << _TAG_BITS) >> _TEXT_BITS
            is_whole = (np.minimum(padding, refrain[post]) > PHRASE) & (padding + refrain[post] >= its_length)
            return np.bincount(post[is_whole], minlength=len(refrain)) > 0

        return hold_a_source(is_padding & is_own), hold_a_source(is_padding & is_later)


def _least(keys: Array, totals: Array) -> Array:
    first = np.repeat(*runs(keys >> np.uint64(_TAG_BITS)))
    return np.column_stack([(keys[first] & _TAG_MASK).astype(np.int64), totals[first]])
