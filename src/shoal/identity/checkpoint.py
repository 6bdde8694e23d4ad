"""What the rules made of the aliases in some windows, indexed by name, with the reports that they made it of.

A checkpoint is a list of sections, so a reader takes only those that it needs: the header and the names at first, the
events if any name is among them, and a page of reports only to work an episode out again.
"""

import math
from collections.abc import Callable, Hashable, Iterable, Sequence
from functools import cached_property
from itertools import compress, islice
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from shoal.arrays.runs import distinct, matches
from shoal.identity.clock_table import changes
from shoal.identity.clocks import ANY_RELAY, Clocks, KnownClocks
from shoal.identity.events import NO_EVENTS, Hashes, NameEvent, NameEvents, Places, Times, events_of
from shoal.identity.repeats import episodes
from shoal.records.record import Alias, mixed, stable_hashes
from shoal.records.reported import ReportedAlias, packed_relays, reported

REPORTS_A_PAGE = 128
PARTED_AT_ONCE = 1 << 15

_HEADER, _NAMES, _TARGETS, _GIVERS = range(4)
_EPISODES = range(_GIVERS + 1, _GIVERS + 5)
_EVENTS = range(_EPISODES.stop, _EPISODES.stop + len(NameEvents._fields) - 1)

_decode_page = msgspec.msgpack.Decoder(list[tuple[int, ReportedAlias]]).decode


class Spans(NamedTuple):
    """Stretches of time, each of one name."""

    name: Hashes
    since: Times
    until: Times

    @classmethod
    def of(cls, spans: Sequence[tuple[int, float, float]]) -> "Spans":
        names, since, until = zip(*spans, strict=True) if spans else ((), (), ())
        return cls(np.array(names, np.uint64), np.array(since, np.float64), np.array(until, np.float64))

    @classmethod
    def throughout(cls, names: Hashes) -> "Spans":
        return cls(names, np.full(len(names), -math.inf), np.full(len(names), math.inf))

    @classmethod
    def joined(cls, parts: Iterable["Spans"]) -> "Spans":
        return cls._make(map(np.concatenate, zip(cls.of([]), *parts, strict=True)))

    def take(self, places: Places | NDArray[np.bool_]) -> "Spans":
        return Spans(self.name[places], self.since[places], self.until[places])


class Episodes(NamedTuple):
    """For each event, its episode's times, the last slot that saved a report of it, and whether one names no relay."""

    since: Times
    until: Times
    slot: NDArray[np.int64]
    is_unnamed: NDArray[np.bool_]


_EPISODE_TYPES = np.float64, np.float64, np.int64, np.bool_


class CheckpointHeader(msgspec.Struct, array_like=True):
    """Its episodes lie within `since` and `until`, and went by these `clocks`.

    The `outliers` are those that reach beyond its own windows' times.
    """

    events: int
    since: float
    until: float
    clocks: Clocks
    outliers: list[tuple[int, float, float]]
    contested: list[int]
    has_unnamed: bool
    last_slot: int


SavedAliases = Sequence[tuple[int, Alias]]


def sections_of(
    saved: Iterable[tuple[int, Alias]], start: int, end: int, clocks: Clocks, pieces: int = 1
) -> list[bytes]:
    """A checkpoint of the aliases that these slots have saved, which lie from the time `start` to `end`.

    Working an alias out takes ten times the memory of keeping it, so the names are worked out in so many `pieces`.
    """
    parcels, count = _parted(saved, pieces)
    pages, known = [b""] * pieces * (1 + count // pieces // REPORTS_A_PAGE), KnownClocks(clocks)
    found, facts, last_slot = list[NameEvents](), list[NDArray[np.void]](), 0
    for piece in range(pieces):
        own = [each for parcel in parcels.pop(0) for each in _decode_page(zstandard.decompress(parcel))]
        pages[piece::pieces] = _paged(own, len(pages), pieces)
        last_slot = max([last_slot, *(slot for slot, _ in own)])
        some_events, some_facts = _worked_out(own, known)
        found.append(some_events)
        facts.append(some_facts)
    events, columns = NameEvents.joined(found), np.concatenate(facts)
    del found, facts, own
    order = np.argsort(events.name, kind="stable")
    events = events.take(order)
    of_events = Episodes(*(columns[name][order] for name in columns.dtype.names or ()))
    del columns
    spans = Spans(events.name, of_events.since, of_events.until)
    outliers = spans.take((spans.since <= start) | (spans.until >= end))
    header = CheckpointHeader(
        len(order),
        since := float(spans.since.min(initial=math.inf)),
        until := float(spans.until.max(initial=-math.inf)),
        _bearing_on(clocks, since, until),
        sorted(set(zip(*(each.tolist() for each in outliers), strict=True))),
        distinct(events.name[events.is_contested]).tolist(),
        bool(of_events.is_unnamed.any()),
        last_slot,
    )
    by_target = np.argsort(events.to, kind="stable")
    by_target = by_target[(events.to != events.name)[by_target]]
    arrays = events.name, events.to[by_target], events.name[by_target], *of_events, *events[1:-1]
    return [msgspec.msgpack.encode((header, len(pages))), *(each.tobytes() for each in arrays), events.notes, *pages]


def _parted(saved: Iterable[tuple[int, Alias]], pieces: int) -> tuple[list[list[bytes]], int]:
    """The packed aliases of each piece's names, and how many there are in all."""
    rest, parcels, count = iter(saved), [list[bytes]() for _ in range(pieces)], 0
    while some := list(islice(rest, PARTED_AT_ONCE)):
        count += len(some)
        for own, parcel in zip(parcels, _paged(some, pieces), strict=True):
            own.append(parcel)
    return parcels, count


def _paged(saved: SavedAliases, pages: int, step: int = 1) -> list[bytes]:
    """The pages that they belong on. One piece's are a `step` apart."""
    found = [list[tuple[int, ReportedAlias]]() for _ in range(pages // step)]
    for page, (slot, alias) in zip(
        _pages_of(stable_hashes([each.user for _, each in saved]), pages), saved, strict=True
    ):
        found[page // step].append((slot, reported(alias)))
    return [zstandard.compress(msgspec.msgpack.encode(page), 1) for page in found]


def _worked_out(saved: SavedAliases, known: KnownClocks) -> tuple[NameEvents, NDArray[np.void]]:
    """With a row of `Episodes` for each event."""
    slot_of = {alias: slot for slot, alias in sorted(saved, key=lambda each: -each[0])}
    found, facts = list[NameEvent](), list[tuple[float, float, int, bool]]()
    for episode in episodes(slot_of, known):
        found += (own := events_of(episode.standing(known)))
        slot, is_unnamed = max(map(slot_of.__getitem__, episode.reports)), not all(map(packed_relays, episode.reports))
        facts += [(episode.since, episode.until, slot, is_unnamed)] * len(own)
    return NameEvents.of(found), np.array(facts, [("", each) for each in _EPISODE_TYPES])


def _pages_of(names: Hashes, pages: int) -> list[int]:
    return list((mixed(names) % np.uint64(pages)).tolist())


def widest_gap(clocks: Iterable[Clocks]) -> float:
    """Whose a gap between two relays is depends on the other's entries, up to this far away."""
    return max((abs(each.middle) + 1 for some in clocks for each in some if each.against), default=0)


def _bearing_on(clocks: Clocks, since: float, until: float) -> Clocks:
    gap, of_relays = widest_gap([clocks]), (each for each in clocks if each.relay != ANY_RELAY)
    return tuple(each for each in of_relays if each.since <= until + gap and since - gap < each.holds_until)


class Sections(NamedTuple):
    """Those of a checkpoint that is in no file."""

    each: Sequence[bytes]

    def read(self, numbers: Sequence[int]) -> list[bytes]:
        return [self.each[number] for number in numbers]


class Checkpoint:
    """`read` gives sections by their numbers. Reports that were saved in the slot `stop` or later are left out.

    If it `spans_growth`, names changed lanes in its run, so another lane's may have their reports of the same times.
    """

    def __init__(
        self,
        label: str,
        read: Callable[[Sequence[int]], Sequence[bytes]],
        stop: float = math.inf,
        spans_growth: bool = False,
    ) -> None:
        self.label, self._read, self.stop, self._spans_growth = label, read, stop, spans_growth

    def __getstate__(self) -> dict[str, object]:
        """A copy, since another thread may read more of it meanwhile."""
        return vars(self).copy()

    @property
    def origin(self) -> Hashable:
        """Equal for two that give the same, from one opening of one file."""
        return self.label, self._read, self.stop, self._spans_growth

    @cached_property
    def _front(self) -> tuple[CheckpointHeader, int]:
        return msgspec.msgpack.decode(self._read([_HEADER])[0], type=tuple[CheckpointHeader, int])

    @property
    def header(self) -> CheckpointHeader:
        return self._front[0]

    @cached_property
    def names(self) -> Hashes:
        """Of its events, which are in this order."""
        return np.frombuffer(self._read([_NAMES])[0], np.uint64)

    @cached_property
    def episodes(self) -> Episodes:
        return Episodes._make(map(np.frombuffer, self._read(_EPISODES), _EPISODE_TYPES))

    @cached_property
    def events(self) -> NameEvents:
        *columns, notes = self._read(_EVENTS)
        types = (each.dtype for each in NO_EVENTS[1:-1])
        return NameEvents._make([self.names, *map(np.frombuffer, columns, types), notes])

    @property
    def exposed(self) -> Spans:
        """Of two checkpoints' episodes that meet, at least one is among these."""
        return self.spans_of(np.arange(self.header.events)) if self._spans_growth else Spans.of(self.header.outliers)

    def rows_of(self, names: Hashes) -> Places:
        return matches(self.names, names)[0]

    def spans_of(self, rows: Places) -> Spans:
        return Spans(self.names, self.episodes.since, self.episodes.until).take(rows) if len(rows) else Spans.of([])

    def meeting(self, spans: Spans) -> Places:
        """The events whose episodes overlap any of these."""
        spans = spans.take((spans.since <= self.header.until) & (spans.until >= self.header.since))
        rows, places = matches(self.names if len(spans.name) else spans.name, spans.name)
        own = self.spans_of(rows)
        return rows[(own.since <= spans.until[places]) & (own.until >= spans.since[places])]

    def during(self, since: float, until: float) -> Places:
        """The events whose episodes overlap that time."""
        if until < self.header.since or self.header.until < since:
            return np.empty(0, np.intp)
        return np.flatnonzero((self.episodes.since <= until) & (self.episodes.until >= since))

    def remeasured(self, clocks: Clocks) -> Places:
        """The events that these clocks may change."""
        then, now = self.header.clocks, _bearing_on(clocks, self.header.since, self.header.until)
        gap = widest_gap([then, now])
        times = {(each.since - gap, each.until + gap) for each in changes(then, now)}
        return distinct(np.concatenate([np.empty(0, np.intp), *(self.during(*each) for each in times)]))

    def given_to(self, names: Hashes) -> Hashes:
        """The other names that aliases give to the holders of these."""
        rows, _ = matches(np.frombuffer(self._read([_TARGETS])[0], np.uint64), names)
        return np.frombuffer(self._read([_GIVERS])[0], np.uint64)[rows] if len(rows) else names[:0]

    def saved(self, names: Hashes) -> list[tuple[int, ReportedAlias]]:
        """All its reports of these names, each with the slot that saved it."""
        if not len(names := distinct(self.names[self.rows_of(names)])):
            return []
        pages = self._read([_EVENTS.stop + page for page in sorted(set(_pages_of(names, self._front[1])))])
        saved = [each for page in pages for each in _decode_page(zstandard.decompress(page)) if each[0] < self.stop]
        return list(compress(saved, np.isin(stable_hashes([alias.user for _, alias in saved]), names)))

    def reports(self, names: Hashes) -> list[Alias]:
        return [alias for _, alias in self.saved(names)]

    def slots_naming(self, names: Hashes) -> set[int]:
        """Those that saved an alias of one of these names, or to one."""
        saved = self.saved(np.append(names, self.given_to(names)))
        ends = stable_hashes([name for _, alias in saved for name in (alias.user, alias.same_as)])
        return {saved[place // 2][0] for place in np.flatnonzero(np.isin(ends, names)).tolist()}
