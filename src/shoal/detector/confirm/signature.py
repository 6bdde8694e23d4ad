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
FLOOD = 1000
"""With so many members, a group breeds versions of itself, and each costs as much to follow as the group."""
READS_A_MESSAGE, FREE_READS = 2, 50_000_000
"""A round of matching reads so many leading words for each message, or so many in the whole team if that is more.
Candidates grow with the network, and each would otherwise cost every seat the same."""
SAMPLED_MEMBERS = 100
"""Words, rooms and traits are counted for one to two times this many, so a crowd costs no more than a group."""
GREAT_FLOOD, MOST_SAMPLED = 20_000, 2_000
"""Beside a candidate with the first number of members, it is worth a round to keep samples within the second."""


class Marks(NamedTuple):
    """How many of a signature's words mark a message as its group's."""

    in_sentence: int = 0
    bare: int = 0
    """In a message of little else."""
    with_name: int = 0
    """If one of them is not a plain word."""


class Signature(NamedTuple):
    """A message's log odds are `base` plus the `weights` of its `words`: one for most rooms, one where it is talk.

    Someone with a single act needs `least_alone` nats in place of `least_evidence`, and may send `most_talk` other
    messages. A group parted from another by its times has a `leaning` for each tick, and a member's acts add up to
    over 0. `size` is the members expected. Of signatures with one `key`, only one is followed. A copy of `text` is an
    act wherever its words are broken. `shares` are those of all messages that hold each word, if they are known, and
    an act needs a word with at most `leading_share`.

    If the acts are one line, a post of it has `line_words` of the words. It `is_raid` if it unites several lines. Most
    acts so far fell between the two bins of `span`. `room` is one of the few that they keep to, or 0.
    One that `is_further` is another script of some candidate's members. It can add words to their group, but no people.

    With `by_ticks`, the words are moments, and `least_alone` is for those who miss several. If the group is also
    `on_tour`, they are its stops.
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
    on_tour: bool = False
    text: int = 0
    shares: Array | None = None
    leading_share: float = 1.0
    line_words: int = 0
    is_raid: bool = False
    marks: Marks = Marks()
    span: tuple[int, int] = 0, 0
    room: int = 0
    is_further: bool = False


class Signatures(NamedTuple):
    """The same fields, as columns with a row for each candidate. The next three after `lengths` lie end to end.

    Every act holds one of the `leading` words, and the `cost` is the sum of their shares.
    """

    lengths: Array
    words: Array
    weights: Array
    leading: Array
    cost: Array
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
    on_tour: Array
    text: Array
    line_words: Array
    is_raid: Array
    marks: Array
    span: Array
    room: Array
    is_further: Array

    @classmethod
    def of(cls, each: Sequence[Signature], bins: int) -> "Signatures":
        """Half precision also makes the sums of weights exact, in any order."""

        def column(name: str, kind: type, *shape: int) -> Array:
            return np.array([getattr(one, name) for one in each], kind).reshape(len(each), *shape)

        lengths = np.array([len(one.words) for one in each], np.int32)
        weights = np.concatenate([np.zeros((0, 2)), *(one.weights for one in each)]).astype(np.float16)
        shares = np.concatenate([[], *(np.zeros(len(one.words)) if one.shares is None else one.shares for one in each)])
        base, fewest_words = column("base", np.float32), column("fewest_words", np.int32)
        of = np.repeat(np.arange(len(each)), lengths)
        leading = _needed(of, weights, shares, base, fewest_words) & (shares <= column("leading_share", float)[of])
        return cls(
            lengths,
            np.concatenate([np.zeros(0, np.uint64), *(one.words for one in each)]),
            weights,
            leading,
            np.bincount(of, shares * leading, len(each)).astype(np.float32),
            column("rates", np.float16, bins),
            column("leaning", np.int8, bins * TICKS_PER_BIN),
            column("key", np.uint64),
            column("size", np.int32),
            column("least_evidence", np.float32),
            column("least_alone", np.float32),
            base,
            fewest_words,
            column("fewest_acts", np.int32),
            column("most_talk", np.int32),
            column("timed", bool),
            column("by_ticks", bool),
            column("on_tour", bool),
            column("text", np.uint64),
            column("line_words", np.int16),
            column("is_raid", bool),
            column("marks", np.int8, len(Marks._fields)),
            column("span", np.int16, 2),
            column("room", np.uint64),
            column("is_further", bool),
        )

    @classmethod
    def blank(cls, sizes: Sequence[float], bins: int) -> "Signatures":
        """For candidates of these sizes, whose acts are known without matching."""
        nothing = np.zeros(0, np.uint64), np.zeros((0, 2)), np.zeros(bins), no_leaning(bins)
        one = cls.of([Signature(*nothing, key=0, size=0, least_evidence=0)], bins)
        return one.take(np.zeros(len(sizes), int))._replace(size=np.array(sizes, np.int32))

    @classmethod
    def joined(cls, parts: Sequence[Sequence[bytes]], bins: int) -> "Signatures":
        """From parts `as_bytes`. One of each key, in order of key, which also spreads costly candidates evenly."""
        columns = zip(map(b"".join, zip(*parts, strict=True)), cls.of([], bins), strict=True)
        whole = cls(*(np.frombuffer(column, like.dtype).reshape(-1, *like.shape[1:]) for column, like in columns))
        order = np.lexsort((whole.base, whole.key))
        return whole.take(order[np.unique(whole.key[order], return_index=True)[1]])

    def as_bytes(self) -> list[bytes]:
        """For the journey to every seat, which would take longer to open the arrays of a hundred parts."""
        return [column.tobytes() for column in self]

    @property
    def starts(self) -> Array:
        return np.asarray(np.cumsum(self.lengths) - self.lengths)

    @property
    def sampled_shares(self) -> Array:
        """Of each candidate's members."""
        return np.asarray(2.0 ** -np.floor(np.log2(np.maximum(1, self.size / SAMPLED_MEMBERS))))

    @property
    def have_a_great_flood(self) -> bool:
        return bool(self.size.max(initial=0) >= GREAT_FLOOD)

    def resized(self, members: Array) -> "Signatures":
        """A few of a great flood's accounts can give a signature that all of them match. It is sampled by that number.

        Otherwise one seat would get a row for each.
        """
        has_outgrown = (members * self.sampled_shares > MOST_SAMPLED) & self.have_a_great_flood
        return self._replace(size=np.where(has_outgrown, members, self.size).astype(np.int32))

    def with_raids(self, sizes: Sequence[float]) -> "Signatures":
        """With further candidates of these sizes, whose acts are known."""
        raids = Signatures.blank(sizes, self.rates.shape[1])._replace(is_raid=np.ones(len(sizes), bool))
        return Signatures._make(map(np.concatenate, zip(self, raids, strict=True)))

    def take(self, which: Array) -> "Signatures":
        at = ranges(self.starts[which], self.lengths[which])
        by_word = self.words[at], self.weights[at], self.leading[at]
        return Signatures(self.lengths[which], *by_word, *(rows[which] for rows in self[4:]))

    def for_anybody(self, shares: Array) -> "Signatures":
        """With one act at any time enough for a member. `shares` are the bins' shares of all messages."""
        nothing, once = np.zeros_like(self.least_alone), np.ones_like(self.fewest_acts)
        return self._replace(
            rates=np.broadcast_to(shares, self.rates.shape),
            leaning=np.zeros_like(self.leaning),
            least_evidence=nothing,
            least_alone=nothing,
            fewest_acts=once,
            most_talk=once * ANY_TALK,
            timed=np.zeros_like(self.timed),
        )

    def affordable(self, messages: int) -> "Signatures":
        """As many as the budget allows in a range of so many messages, by their cost for each member."""
        order = np.argsort(self.cost / self.size.clip(1), kind="stable")
        fits = np.cumsum(self.cost[order], dtype=np.float64) <= max(READS_A_MESSAGE, FREE_READS / messages)
        return self if fits.all() else self.take(np.sort(order[fits]))

    def each_words(self) -> list[slice]:
        """Where each candidate's words and weights lie."""
        return [slice(at, at + length) for at, length in zip(self.starts.tolist(), self.lengths.tolist(), strict=True)]


def _needed(of: Array, weights: Array, shares: Array, base: Array, fewest_words: Array) -> Array:
    """All but the commonest words `of` each candidate, as far as those are too few or too light to make an act."""
    order, first = np.lexsort((-shares, of)), of.searchsorted(of)
    so_far = np.cumulative_sum(weights[order].max(1).clip(0), dtype=np.float64, include_initial=True)
    are_enough, needed = np.arange(len(of)) - first + 1 >= fewest_words[of], np.empty(len(of), bool)
    needed[order] = are_enough & (so_far[1:] - so_far[first] + base[of] > 0)
    return needed


def no_leaning(bins: int) -> Array:
    return np.zeros(bins * TICKS_PER_BIN, np.int8)
