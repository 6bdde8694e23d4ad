"""A candidate's signature: which words, at which times, and how much of it makes a member.

The model: on top of their ordinary talk, members send `rates[t]` campaign messages in bin t, and each holds each
signature word with its own probability. A message that the model explains better than ordinary talk is an act.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import ranges

TICKS_PER_BIN = 8
"""Groups with the same words are told apart by times this fine."""
ANY_TALK = 1 << 30


class Signature(NamedTuple):
    """A message's log odds are `base` plus the `weights` of its `words`: one for most rooms, one where it is talk.

    Someone with a single act needs `least_alone` nats in place of `least_evidence`, and may send `most_talk` other
    messages. A group parted from another by its times has a `leaning` for each tick, and a member's acts add up to
    over 0. With `by_ticks`, the words are moments. `size` is the members expected. Of signatures with one `key`,
    only one is followed. A copy of `text` is an act wherever its words are broken.
    """

    words: Array
    weights: Array
    rates: Array
    leaning: Array
    key: int
    size: int
    least_evidence: float
    least_alone: float = 0.0
    base: float = 0.0
    fewest_words: int = 1
    fewest_acts: int = 1
    most_talk: int = ANY_TALK
    timed: bool = False
    by_ticks: bool = False
    text: int = 0


class Signatures(NamedTuple):
    """The same fields, as columns with a row for each candidate. `words` and `weights` lie end to end, by `lengths`."""

    lengths: Array
    words: Array
    weights: Array
    rates: Array
    leaning: Array
    key: Array
    size: Array
    least_evidence: Array
    least_alone: Array
    base: Array
    fewest_words: Array
    fewest_acts: Array
    most_talk: Array
    timed: Array
    by_ticks: Array
    text: Array

    @classmethod
    def of(cls, each: Sequence[Signature], bins: int) -> "Signatures":
        """Half precision also makes the sums of weights exact, in any order."""

        def column(name: str, kind: type, *shape: int) -> Array:
            return np.array([getattr(one, name) for one in each], kind).reshape(len(each), *shape)

        return cls(
            np.array([len(one.words) for one in each], np.int32),
            np.concatenate([np.zeros(0, np.uint64), *(one.words for one in each)]),
            np.concatenate([np.zeros((0, 2)), *(one.weights for one in each)]).astype(np.float16),
            column("rates", np.float16, bins),
            column("leaning", np.int8, bins * TICKS_PER_BIN),
            column("key", np.uint64),
            column("size", np.int32),
            column("least_evidence", np.float32),
            column("least_alone", np.float32),
            column("base", np.float32),
            column("fewest_words", np.int32),
            column("fewest_acts", np.int32),
            column("most_talk", np.int32),
            column("timed", bool),
            column("by_ticks", bool),
            column("text", np.uint64),
        )

    @classmethod
    def joined(cls, parts: Sequence[Sequence[Array]]) -> "Signatures":
        """One of each key, in order of key, which also spreads costly candidates evenly."""
        whole = cls(*map(np.concatenate, zip(*parts, strict=True)))
        order = np.lexsort((whole.base, whole.key))
        return whole.take(order[np.unique(whole.key[order], return_index=True)[1]])

    @property
    def starts(self) -> Array:
        return np.asarray(np.cumsum(self.lengths) - self.lengths)

    def take(self, which: Array) -> "Signatures":
        at = ranges(self.starts[which], self.lengths[which])
        return Signatures(self.lengths[which], self.words[at], self.weights[at], *(rows[which] for rows in self[3:]))

    def each_words(self) -> list[slice]:
        """Where each candidate's words and weights lie."""
        return [slice(at, at + length) for at, length in zip(self.starts.tolist(), self.lengths.tolist(), strict=True)]


def no_leaning(bins: int) -> Array:
    return np.zeros(bins * TICKS_PER_BIN, np.int8)
