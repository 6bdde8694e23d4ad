"""Rule 1, for one message: which of its relays were in time, and by how much the others were off.

The true time is that of the weightiest set of relays that agree. Where no side prevails, the gap is put down to the
later one. A tally sums such votes up by relay and slot, and tallies add up the same way in any order.
"""

from collections.abc import Iterable, Iterator, Sequence
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import firsts, ranges, runs
from shoal.identity.clocks import AGREE_S, LEAST_ZONE_S, ZONE_S
from shoal.records.marks import NO_RELAY
from shoal.records.record import mixed

CLEAR_RELAYS, CLEAR_RATIO = 5, 4  # so many that agree, and so many times the others, settle a vote whatever they weigh
LEAD = 1.4  # times the next side's weight, which three relays have over two
MOST_COMPARED = 8  # relays of a message
MOST_SLOT = 2**21 - 1
_AGREE_MS = round(1000 * AGREE_S)
_KEY, _COUNT, _LEAST, _MOST, _OTHER = range(5)
_KIND_BITS, _SIZE_BITS = 4, 6
_SLOT_SHIFT = _KIND_BITS + _SIZE_BITS
_MARK_SHIFT = _SLOT_SHIFT + MOST_SLOT.bit_length()


class VoteKind(IntEnum):
    """What a vote showed, as bits. It is `TIED` if no side prevailed, or only a single relay did.

    It is `ALTERED` if it was off and nobody in time has its text, or if it was in time and most of those have another.
    """

    SLOW = 1
    FAST = 2
    ALTERED = 4
    TIED = 8
    OFF = SLOW | FAST


class Votes(NamedTuple):
    """One for each relay of each message, by message and then time. Equal numbers in `text` read the same."""

    message: NDArray[np.intp]
    mark: NDArray[np.uint32]
    ts: NDArray[np.float64]
    text: NDArray[np.intp]

    def only(self, keep: NDArray[np.bool_]) -> "Votes":
        return Votes(self.message[keep], self.mark[keep], self.ts[keep], self.text[keep])

    def with_ties_by_mark(self) -> "Votes":
        """Votes of one time are otherwise in the order in which their rows were read."""
        order = np.argsort(np.cumsum(firsts(self.message) | firsts(self.ts)) << 32 | self.mark, kind="stable")
        return Votes._make(column[order] for column in self)


class AlikeVotes(NamedTuple):
    """`Votes` with each one's slot, in which a message stands for so many `times` as many that are like it.

    Messages are alike if they have the same relays, slots, equal texts, and gaps as closely as any rule looks at those.
    """

    message: NDArray[np.intp]
    mark: NDArray[np.uint32]
    ts: NDArray[np.float64]
    text: NDArray[np.intp]
    slot: NDArray[np.int64]
    times: NDArray[np.int64]

    @property
    def votes(self) -> Votes:
        return Votes(self.message, self.mark, self.ts, self.text)

    def only(self, keep: NDArray[np.bool_]) -> "AlikeVotes":
        return AlikeVotes._make(column[keep] for column in self)

    @classmethod
    def joined(cls, parts: Iterable[Sequence[Array]]) -> "AlikeVotes":
        apart, first = [NO_VOTES], 0
        for part in map(cls._make, parts):
            apart.append(part._replace(message=part.message + first, text=part.text + first))
            first += 1 + max(part.message.max(initial=0), part.text.max(initial=0))
        return cls._make(map(np.concatenate, zip(*apart, strict=True))).merged()

    def merged(self) -> "AlikeVotes":
        """In an order that goes only by what they are. Messages of many relays are seldom alike, and stay apart."""
        (starts, lengths), ts, ms = runs(self.message), self.ts, np.round(1000 * self.ts)
        place = np.arange(len(ts)) - np.repeat(starts * (lengths <= MOST_COMPARED), lengths)
        hashes = hashed(self.mark, self.slot) + place.view(np.uint64)
        for apart in range(1, lengths.max(initial=0, where=lengths <= MOST_COMPARED)):
            halves, is_near = 2 * (ts[apart:] - ts[:-apart]), ms[apart:] - ms[:-apart] <= _AGREE_MS
            pair = 4 * (np.floor(halves) + np.ceil(halves)) + 2 * is_near + (self.text[apart:] == self.text[:-apart])
            pair *= self.message[apart:] == self.message[:-apart]
            hashes[apart:] += pair.astype(np.uint64) * mixed(np.array([apart], np.uint64))
        kinds = np.add.reduceat(mixed(hashes), starts)
        contents = np.add.reduceat(mixed(hashed(self.mark, self.slot) + ts.view(np.uint64)), starts)
        firsts_of_kinds = np.flatnonzero(firsts(kinds[order := np.lexsort((contents, kinds))]))
        kept, times = order[firsts_of_kinds], np.add.reduceat(self.times[starts[order]], firsts_of_kinds)
        kept, times = (each[np.argsort(contents[kept])] for each in (kept, times))
        rows, message = ranges(starts[kept], lengths[kept]), np.arange(len(kept)).repeat(lengths[kept])
        _, first, text = np.unique(message << 32 | self.text[rows], return_index=True, return_inverse=True)
        return AlikeVotes(message, self.mark[rows], ts[rows], first[text], self.slot[rows], times.repeat(lengths[kept]))


NO_VOTES = AlikeVotes._make(np.empty(0, each) for each in ("i8", "u4", "f8", "i8", "i8", "i8"))


def hashed(mark: Array, slot: Array) -> NDArray[np.uint64]:
    return mixed(_keys(mark, slot).view(np.uint64))


class VoteOutcome(NamedTuple):
    """For each vote: its `kind`, its `error`, and the mark of an `other` relay that was in time.

    `side` is the same for the votes of one message that agree, and `centre` is the place of one that set the time.
    """

    kind: Array
    error: Array
    other: Array
    side: Array
    centre: Array
    is_clear: NDArray[np.bool_]


def are_clear(in_time: Array, off: Array) -> NDArray[np.bool_]:
    return np.asarray((off == 0) | (in_time >= np.maximum(CLEAR_RELAYS, CLEAR_RATIO * off)))


def outcome_of(votes: Votes, weight: Array) -> VoteOutcome:
    starts, lengths = runs(votes.message)
    message, ts = np.repeat(np.arange(len(starts)), lengths), votes.ts
    # On this axis, times keep their distance only while they agree, and messages are always apart.
    steps = np.minimum(np.diff(np.round(1000 * ts), prepend=0), _AGREE_MS + 1)
    steps[starts] = _AGREE_MS + 1
    axis = np.cumsum(steps.astype(np.int64))
    low, high = np.searchsorted(axis, axis - _AGREE_MS), np.searchsorted(axis, axis + _AGREE_MS, "right")

    def support(weight: Array) -> Array:
        sums = np.append(0, np.cumsum(weight))
        return np.asarray(sums[high] - sums[low])

    def best(score: Array) -> Array:
        tops = np.flatnonzero(score == np.maximum.reduceat(score, starts)[message])
        return tops[firsts(message[tops])]

    def median_around(centre: Array) -> Array:
        return np.asarray(((low[centre] + high[centre] - 1) // 2)[message])

    centre = best(ours := support(weight))
    is_off = np.abs(ts - ts[median_around(centre)]) > AGREE_S
    rival = best(theirs := support(weight * is_off) * is_off)
    is_tied = ours[centre] < LEAD * theirs[rival]
    earlier, later = np.minimum(centre, rival), np.maximum(centre, rival)
    # A cluster refuses times that are far ahead. So of two that differ by time zones, the earlier is the wrong one.
    apart = ts[later] - ts[earlier] + 2 * AGREE_S
    is_zone = (apart >= LEAST_ZONE_S) & (apart % ZONE_S <= 4 * AGREE_S)
    centre = median_around(np.where(is_tied, np.where(is_zone, later, earlier), centre))
    is_off = np.abs(gaps := ts - ts[centre]) > AGREE_S

    off, alike = np.add.reduceat(is_off, starts, dtype=np.int64), np.bincount(votes.text, ~is_off)[votes.text]
    is_altered = np.where(is_off, alike == 0, 2 * alike <= (lengths - off)[message])
    is_tied |= lengths - off == 1
    kind = (
        is_off * np.where(gaps < 0, VoteKind.SLOW, VoteKind.FAST)
        | is_altered * VoteKind.ALTERED
        | is_tied[message] * VoteKind.TIED
    )
    other = np.minimum.reduceat(np.where(is_off, NO_RELAY, votes.mark), starts)[message]
    is_clear = are_clear(lengths - off, off)
    return VoteOutcome(
        kind, np.round(gaps * is_off), other * is_off, np.cumsum(steps > _AGREE_MS), centre, is_clear[message]
    )


class VoteCount(NamedTuple):
    """So many of a relay's votes in one slot are of one kind, with errors of much the same size."""

    mark: int
    slot: int
    kind: int
    votes: int
    least: int
    most: int
    other: int


class VoteTally(NamedTuple):
    """A row for each `VoteCount`, in order."""

    rows: NDArray[np.int64]

    @classmethod
    def of(cls, mark: Array, slot: Array | int, count: Array | int, outcome: VoteOutcome | None = None) -> "VoteTally":
        """Without an outcome, all were in time."""
        rows = np.zeros((len(mark), 5), np.int64)
        rows[:, _KEY], rows[:, _COUNT] = _keys(mark, slot), count
        if outcome:
            size = np.minimum(2 * np.log2(np.abs(outcome.error) + 1), 2**_SIZE_BITS - 1).astype(np.int64)
            rows[:, _KEY] |= size << _KIND_BITS | outcome.kind
            rows[:, _LEAST], rows[:, _MOST], rows[:, _OTHER] = outcome.error, outcome.error, outcome.other
        return cls.joined([cls(rows[(rows[:, _COUNT] > 0) & (mark != NO_RELAY)])])

    @classmethod
    def of_sums(cls, mark: Array, slot: Array, count: Array) -> "VoteTally":
        """Of votes that were in time. A count below 0 takes some of the others back."""
        order, keys = in_order(_keys(mark, slot).view(np.uint64))
        starts = np.flatnonzero(firsts(keys))
        rows = np.zeros((len(starts), 5), np.int64)
        rows[:, _KEY], rows[:, _COUNT] = keys[starts], np.add.reduceat(count.take(order), starts)
        return cls(rows[(rows[:, _COUNT] > 0) & (cls(rows).marks != NO_RELAY)])

    @classmethod
    def joined(cls, parts: Sequence["VoteTally"]) -> "VoteTally":
        return cls.of_columns([each.rows.T for each in parts])

    @classmethod
    def of_columns(cls, parts: Iterable[Iterable[Array]]) -> "VoteTally":
        """The sum of the tallies that have these `columns`."""
        keys, *others = map(np.concatenate, zip(np.empty((5, 0), np.int64), *parts, strict=True))
        starts = np.flatnonzero(firsts(keys := keys.take(order := np.argsort(keys, kind="stable"))))
        ways = zip((np.add, np.minimum, np.maximum, np.minimum), others, strict=True)
        return cls(np.column_stack([keys[starts], *(way.reduceat(each.take(order), starts) for way, each in ways)]))

    @property
    def columns(self) -> list[Array]:
        """For other seats. The keys ascend and most errors are 0, so the columns pack far smaller than the rows."""
        return list(self.rows.T)

    @property
    def marks(self) -> NDArray[np.uint32]:
        return (self.rows[:, _KEY] >> _MARK_SHIFT).astype(np.uint32)

    @property
    def is_off(self) -> NDArray[np.bool_]:
        return np.asarray(self.rows[:, _KEY] & VoteKind.OFF > 0)

    def of_relays(self, marks: Array) -> "VoteTally":
        return VoteTally(self.rows[np.isin(self.marks, marks)])

    def decided(self, mark: Array, slot: Array | None = None) -> tuple[Array, Array]:
        """How often each relay was in time, and how often it voted with no tie: in its slot, or else in all."""
        keys = self.rows[:, _KEY]
        counts = self.rows[:, _COUNT] * (keys & VoteKind.TIED == 0)
        sums = np.cumsum(np.pad([counts * ~self.is_off, counts], ((0, 0), (1, 0))), axis=1)
        first, last = (_keys(mark, 0), _keys(mark, MOST_SLOT)) if slot is None else (_keys(mark, slot),) * 2
        after = np.searchsorted(keys, last | (1 << _SLOT_SHIFT) - 1, "right")
        in_time, in_all = sums[:, after] - sums[:, np.searchsorted(keys, first)]
        return in_time, in_all

    def entries(self) -> Iterator[VoteCount]:
        for key, *rest in self.rows.tolist():
            yield VoteCount(key >> _MARK_SHIFT, key >> _SLOT_SHIFT & MOST_SLOT, key % (1 << _KIND_BITS), *rest)


def _keys(mark: Array, slot: Array | int) -> Array:
    return mark.astype(np.int64) << _MARK_SHIFT | slot << _SLOT_SHIFT
