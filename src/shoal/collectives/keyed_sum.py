"""One seat's part in a keyed sum, made ready before it travels, so that several sums can share their hops."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import pairwise
from typing import Any, Generic, Protocol, TypeVar

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import Keys, in_order
from shoal.arrays.runs import blocks, cut, firsts
from shoal.collectives import codec
from shoal.native import merging

T = TypeVar("T")

Answer = Callable[[Keys, Array], Array]
Piece = list[Any]
Reply = Callable[[Array], list[Array]]

_GOLDEN = 0x9E3779B97F4A7C15
_UNDO_GOLDEN = pow(_GOLDEN, -1, 2**64)


class KeyedRequest(Protocol):
    """What travels to the owners of its keys, merging with others on the way, and is answered by the same way back."""

    def pieces(self, starts: Keys) -> list[Piece]:
        """What goes to each target. Every target's range of keys but the first begins at one of `starts`."""

    def merged(self, pieces: Sequence[Piece]) -> tuple["KeyedRequest", Reply]:
        """One request for several seats' pieces, and how to turn its result into a reply to each."""

    def result(self, replies: Sequence[Array]) -> Array:
        """From each target's reply."""

    def answered(self) -> Array:
        """The result, on the seat that owns all of its keys."""


@dataclass(frozen=True)
class Ask:
    """Distinct keys in order, and our totals for them. Seats own ranges of keys, so the top bits must be a hash.

    Keys with equal `key >> route_shift` meet in one call of `answer(distinct sorted keys, the team's totals)`, which
    gives a row for each key. `finish` turns the rows for our keys into the result.
    """

    keys: Keys
    totals: Array
    answer: Answer
    route_shift: int = 0
    finish: Callable[[Array], Array] = np.asarray

    @classmethod
    def of(cls, keys: Keys, values: Array, answer: Answer, route_shift: int = 0) -> "Ask":
        """For keys that may repeat, in any order. The result has a row for each."""
        if keys.dtype != np.uint64 or values.dtype.kind not in "biuf" or values.shape[:1] != keys.shape:
            raise ValueError("A keyed sum takes uint64 keys, and a number or a row of numbers for each.")
        distinct, totals, place = _add_up(keys, values, route_shift)
        return cls(distinct, totals, answer, route_shift, lambda rows: rows.take(place, axis=0))

    @classmethod
    def scrambled(cls, keys: Keys, values: Array, answer: Answer, route_shift: int = 0) -> "Ask":
        """The same for keys that are not hashes, at the cost of one more sort."""

        def unscrambled(scrambled: Keys, totals: Array) -> Array:
            order, ordered = in_order(_multiply(scrambled, _UNDO_GOLDEN, route_shift), route_shift)
            answered = answer(ordered, totals.take(order, axis=0))
            rows = np.empty_like(answered)
            rows[order] = answered
            return rows

        return cls.of(_multiply(keys, _GOLDEN, route_shift), values, unscrambled, route_shift)

    def pieces(self, starts: Keys) -> list[Piece]:
        return [[self.keys[at], self.totals[at]] for at in cut(self.keys, starts, self.route_shift)]

    def merged(self, pieces: Sequence[Piece]) -> tuple["Ask", Reply]:
        keys, totals = zip(*pieces, strict=True)
        ends = np.cumsum(list(map(len, keys)))
        distinct, sums, place = merge_runs(np.concatenate(keys), ends, np.concatenate(totals))
        whole = replace(self, keys=distinct, totals=narrowed(sums), finish=lambda rows: rows.take(place, axis=0))
        return whole, lambda rows: [rows[start:end] for start, end in pairwise([0, *ends.tolist()])]

    def result(self, replies: Sequence[Array]) -> Array:
        return self.finish(np.concatenate(replies))

    def then(self, step: Callable[[Array], Array]) -> "Ask":
        """The same ask, with `step` applied to its result."""
        finish = self.finish
        return replace(self, finish=lambda rows: step(finish(rows)))

    def answered(self) -> Array:
        wide = _wide(self.totals)
        spans = blocks(self.keys, self.route_shift)
        return self.finish(np.concatenate([self.answer(self.keys[at], self.totals[at].astype(wide)) for at in spans]))


@dataclass(frozen=True)
class AskWithSum:
    """An ask whose answer needs a small sum over the whole team, and takes it as its first argument.

    Each seat's `part` of that sum goes along with its keys to every owner, so it needs no round of its own.
    """

    ask: Ask
    part: Array
    answer: Callable[[Array, Keys, Array], Array]

    @classmethod
    def of(
        cls, keys: Keys, values: Array, part: Array, answer: Callable[[Array, Keys, Array], Array], route_shift: int = 0
    ) -> "AskWithSum":
        """As `Ask.of`. The `part` has integers, so that its sum is the same in any order."""
        return cls(Ask.of(keys, values, partial(answer, part), route_shift), part, answer)

    def pieces(self, starts: Keys) -> list[Piece]:
        return [[*piece, self.part] for piece in self.ask.pieces(starts)]

    def merged(self, pieces: Sequence[Piece]) -> tuple["AskWithSum", Reply]:
        ask, reply = self.ask.merged([piece[:-1] for piece in pieces])
        part = np.sum([piece[-1] for piece in pieces], axis=0)
        return AskWithSum(replace(ask, answer=partial(self.answer, part)), part, self.answer), reply

    def result(self, replies: Sequence[Array]) -> Array:
        return self.ask.result(replies)

    def answered(self) -> Array:
        return self.ask.answered()


class AllReduce(Generic[T]):
    """Does what `Team.agree` does, on the way of other requests. Afterwards, `whole` is all seats' parts merged.

    The parts go to the owner of the lowest keys, and the whole is passed back unopened.
    """

    def __init__(self, part: T, merge: Callable[[list[T]], T]) -> None:
        self.whole, self._merge = merge([part]), merge

    def pieces(self, starts: Keys) -> list[Piece]:
        return _Gathered([self.whole], self._merge).pieces(starts)

    def merged(self, pieces: Sequence[Piece]) -> tuple[KeyedRequest, Reply]:
        return _Gathered([], self._merge).merged(pieces)

    def result(self, replies: Sequence[Any]) -> Array:
        self.whole = self._merge([codec.decode(replies[0])])
        return self.answered()

    def answered(self) -> Array:
        return np.zeros(0, np.uint8)


@dataclass(frozen=True)
class _Gathered(Generic[T]):
    """An `AllReduce` on its way. Only the members on the way to its owner have any `part`."""

    part: list[T]
    merge: Callable[[list[T]], T]

    def pieces(self, starts: Keys) -> list[Piece]:
        return [self.part, *([] for _ in starts)]

    def merged(self, pieces: Sequence[Piece]) -> tuple[KeyedRequest, Callable[[Any], list[Any]]]:
        parts = [part for piece in pieces for part in piece]
        whole = _Gathered([self.merge(parts)] if parts else [], self.merge)
        askers = len(pieces)
        return whole, lambda encoded: [encoded] * askers

    def result(self, replies: Sequence[Any]) -> Any:
        return replies[0]

    def answered(self) -> Any:
        return codec.encode(self.part[0]) if self.part else None


def merge_runs(keys: Keys, ends: Array, values: Array) -> tuple[Keys, Array, Array]:
    """For sorted runs that stop at `ends`: the distinct keys, their values' totals, and each given key's place."""
    distinct, place = np.empty_like(keys), np.empty(len(keys), np.int32)
    count = merging.merge(keys, ends, distinct, place)
    return distinct[:count], _added(values, place, count), place


def _add_up(keys: Keys, values: Array, route_shift: int) -> tuple[Keys, Array, Array]:
    """The distinct keys in order, their totals, and each given key's place among them."""
    order, ordered = in_order(keys, route_shift)
    is_first = firsts(ordered)
    distinct = np.compress(is_first, ordered)
    is_first[:1] = False
    place = np.empty(len(keys), np.int32)
    place[order] = np.cumsum(is_first, dtype=np.int32)
    return distinct, narrowed(_added(values, place, len(distinct))), place


def _added(values: Array, place: Array, count: int) -> Array:
    """The total of the values in each of `count` places."""
    totals = np.zeros((count, *values.shape[1:]), _wide(values))
    if totals.dtype.kind == "f":
        np.add.at(totals, place, values)
        return totals
    is_small = values.dtype.kind in "bu" and values.itemsize <= 2
    values = np.ascontiguousarray(values, None if is_small else np.int64)
    merging.add(values, math.prod(values.shape[1:]), values.itemsize, place, totals)
    return totals


def _wide(values: Array) -> np.dtype[np.generic]:
    return values.dtype if values.dtype.kind == "f" else np.dtype(np.int64)


def narrowed(totals: Array) -> Array:
    if totals.dtype.kind == "f":
        return totals
    least, most = int(totals.min(initial=0)), int(totals.max(initial=0))
    return totals if most >> 32 else totals.astype(np.min_scalar_type(min(least, ~most) if least else most))


def _multiply(keys: Keys, odd: int, route_shift: int) -> Keys:
    """A one-to-one map that mixes the bits above `route_shift` and leaves those below."""
    mixed = keys >> np.uint64(route_shift)
    mixed *= np.uint64(((odd - 1) << route_shift) % 2**64)
    mixed += keys
    return mixed
