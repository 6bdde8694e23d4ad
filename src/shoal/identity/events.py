"""The aliases that take effect, as columns: each gives a name to the holder of another, or frees it."""

import math
from collections.abc import Iterable, Sequence
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from shoal.arrays.runs import ranges
from shoal.identity.clocks import AGREE_S
from shoal.identity.names import SAME_EVENT_S
from shoal.records.lifetime import Lifetime
from shoal.records.record import Alias, stable_hashes
from shoal.records.renewals import Renewal, sent_by_relays

Hashes = NDArray[np.uint64]
Times = NDArray[np.float64]
Places = NDArray[np.intp]

_decode_repeats = msgspec.msgpack.Decoder(dict[float, bool]).decode


class NameLink(NamedTuple):
    """From `ts` on, `user` belongs to whoever held `same_as` at the time `at`. If the two are equal, it is free.

    A renewal has made it last `until` then, unless that is 0.
    """

    user: str
    ts: float
    same_as: str
    at: float
    until: float = 0.0

    @property
    def frees(self) -> bool:
        return self.user == self.same_as

    def lapses_at(self, life: Lifetime) -> float:
        return self.until or life.end_of(self.ts)


class NameEvent(NamedTuple):
    """A freeing's `repeats` are the times of those that were dropped for it. See `_sent_events`."""

    link: NameLink
    repeats: dict[float, bool]
    is_contested: bool


def contested(aliases: Iterable[Alias]) -> set[str]:
    """The names that are both freed and given at some instant. Their messages decide who was who."""
    freed, given = set[tuple[str, float]](), list[tuple[str, float]]()
    for alias in sent_by_relays(aliases):
        (freed.add if alias.user == alias.same_as else given.append)((alias.user, alias.ts))
    return {name for name, _ in freed.intersection(given)}


def events_of(aliases: list[Alias]) -> list[NameEvent]:
    """Of one name's standing aliases and renewals."""
    renewed = [NameEvent(NameLink(*astuple(each)), {}, False) for each in aliases if isinstance(each, Renewal)]
    sent = [each for each in aliases if not isinstance(each, Renewal)] if renewed else aliases
    return [*(_sent_events(sent) if sent else ()), *renewed]


def _sent_events(aliases: list[Alias]) -> list[NameEvent]:
    """One name's aliases as they take effect. Of a tie, a freeing is first and the smallest name last.

    An alias that repeats the one before it, as soon as relays' clocks may differ, is dropped. If others came between,
    it is kept, and gives the name to the same person as it did the first time.

    A freeing that is dropped may still be half of a rename of its own. That one takes away whoever was given the name
    within the last second, since another relay's clock has freed it too soon, and its repeat is then true. If nobody
    was, it is a newcomer.
    """
    name = aliases[0].user
    if len(aliases) == 1:
        return [NameEvent(NameLink(name, aliases[0].ts, aliases[0].same_as, aliases[0].ts), {}, False)]
    ordered = sorted(set(aliases), key=attrgetter("same_as"), reverse=True)
    ordered.sort(key=lambda alias: (alias.ts, alias.same_as != name))
    events, latest, given_at = list[NameEvent](), dict[str, NameEvent](), -math.inf
    for ts, together in groupby(ordered, attrgetter("ts")):
        previous_ts = events[-1].link.ts if events else None
        for to in (targets := [alias.same_as for alias in together]):
            at, given_at = ts, given_at if to == name else ts
            if (same := latest.get(to)) and ts - same.link.ts <= (SAME_EVENT_S if to == name else AGREE_S):
                if same.link.ts == previous_ts:
                    if to == name:
                        same.repeats[ts] = ts - given_at <= SAME_EVENT_S
                    continue
                at = ts if to == name else same.link.at
            events.append(NameEvent(NameLink(name, ts, to, at), {}, False))
            latest[to] = events[-1]
        if len(targets) > 1 and targets[0] == name:
            events[-1] = events[-1]._replace(is_contested=True)
    return events


class NameEvents(NamedTuple):
    """A row for each event, with its names as hashes.

    A row's `size` bytes of `notes` are a giving's `same_as`, or a freeing's repeats. A freeing's `at` is its last one.
    """

    name: Hashes
    ts: Times
    to: Hashes
    at: Times
    until: Times
    is_contested: NDArray[np.bool_]
    start: NDArray[np.uint32]
    size: NDArray[np.uint32]
    notes: bytes

    @classmethod
    def of(cls, events: Sequence[NameEvent]) -> "NameEvents":
        links = [each.link for each in events]
        notes = [_note(each) for each in events]
        size = np.fromiter(map(len, notes), np.uint32, len(notes))
        return cls(
            stable_hashes([each.user for each in links]),
            np.array([each.ts for each in links], np.float64),
            stable_hashes([each.same_as for each in links]),
            np.array([max(each.repeats) if each.repeats else each.link.at for each in events], np.float64),
            np.array([each.until for each in links], np.float64),
            np.array([each.is_contested for each in events], np.bool_),
            size.cumsum(dtype=np.uint32) - size,
            size,
            b"".join(notes),
        )

    @classmethod
    def joined(cls, parts: Iterable["NameEvents"]) -> "NameEvents":
        if len(some := [each for each in parts if len(each.name)]) < 2:
            return some[0] if some else NO_EVENTS
        offsets = np.cumsum([0, *(len(each.notes) for each in some)], dtype=np.uint32)
        moved = (each._replace(start=each.start + offset) for each, offset in zip(some, offsets, strict=False))
        *columns, notes = zip(*moved, strict=True)
        return cls._make([*map(np.concatenate, columns), b"".join(notes)])

    def take(self, rows: Places) -> "NameEvents":
        """Unless they are most of the rows, it keeps only their own notes."""
        taken = NameEvents._make([*(column[rows] for column in self[:-1]), self.notes])
        if 2 * len(rows) > len(self.name):
            return taken
        size = taken.size
        notes = np.frombuffer(self.notes, np.uint8)[ranges(taken.start.astype(np.intp), size.astype(np.intp))]
        return taken._replace(start=size.cumsum(dtype=np.uint32) - size, notes=notes.tobytes())

    def go_by_speech(self, life: Lifetime, since: float, end: float) -> NDArray[np.bool_]:
        """Which events only their names' lines can explain, in a range that reads those from `since` to `end`."""
        may_lapse = life.follows_speech & (self.name != self.to) & (self.ts + life.seconds < end)
        return np.asarray(may_lapse | (self.is_contested & (self.ts >= since)))

    def same_as(self, givings: Places) -> list[str]:
        spans = zip(self.start[givings].tolist(), self.size[givings].tolist(), strict=True)
        return [self.notes[start : start + size].decode() for start, size in spans]

    def repeats(self, freeing: int) -> dict[float, bool]:
        start, size = int(self.start[freeing]), int(self.size[freeing])
        return _decode_repeats(self.notes[start : start + size]) if size else {}


def _note(event: NameEvent) -> bytes:
    if event.link.frees:
        return msgspec.msgpack.encode(event.repeats) if event.repeats else b""
    return event.link.same_as.encode()


NO_EVENTS = NameEvents.of([])
