"""Looks many names up in their events at once, each at its own time.

A name that is both freed and given at one instant is contested: one person left it as another took it, or one person
passed through it. It is read as the second only if nothing shows that anybody held the name before or after.
"""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import groupby
from types import MappingProxyType
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.arrays.runs import firsts, runs
from shoal.identity.events import Hashes, NameEvent, NameEvents, NameLink, Places, Times
from shoal.records.lifetime import Lifetime
from shoal.records.record import stable_hash

NONE = -1  # in place of a row

_GUARD = NameEvents.of([NameEvent(NameLink("", math.inf, "", math.inf), {}, False)])


class Spoken(NamedTuple):
    """When each contested name spoke from `since` on, in order."""

    since: float = math.inf
    times: Mapping[str, Sequence[float]] = MappingProxyType({})

    @classmethod
    def of(cls, since: float, speeches: Iterable[tuple[str, float]]) -> "Spoken":
        times = defaultdict[str, list[float]](list)
        for name, ts in sorted(speeches):
            times[name].append(ts)
        return cls(since, times)

    @property
    def speeches(self) -> list[tuple[str, float]]:
        return [(name, ts) for name, times in self.times.items() for ts in times]


NOTHING_KNOWN = Spoken()


def _keys(ranks: Places, ts: Times) -> NDArray[np.complex128]:
    """They sort by rank, and then by time."""
    keys = np.empty(len(ranks), np.complex128)
    keys.real, keys.imag = ranks, ts
    return keys


def _ends(ts: Times, until: Times, life: Lifetime) -> Times:
    """When givings lapse."""
    return np.where(until, until, np.array(list(map(life.end_of, ts.tolist()))) if life.earlier else ts + life.seconds)


def _with_renewals_merged(events: NameEvents, life: Lifetime) -> NameEvents:
    """An alias and its renewals become one event, which lasts as long as any of them.

    That is the alias as it was sent, if it is still there, or else the renewal that leads furthest back.
    """
    if not (is_renewal := events.until > 0).any():
        return events
    gives = events.name != events.to
    order = np.lexsort((np.where(is_renewal, -events.at, 0), ~is_renewal, gives, events.ts, events.name))
    events, is_renewal = events.take(order), is_renewal[order]
    starts = np.flatnonzero(firsts(events.name) | firsts(events.ts) | firsts(gives[order]))
    last, is_renewed = np.append(starts[1:], len(order)) - 1, np.logical_or.reduceat(is_renewal, starts)
    events.until[last] = is_renewed * np.maximum.reduceat(_ends(events.ts, events.until, life), starts)
    is_renewal[last] = False
    return events.take(np.flatnonzero(~is_renewal))


class NameTimeline:
    """All the `events` of some names, by name and then in order. The last row is nobody's, so NONE can be looked up.

    A giving applies from its `ts` for its `life` or for as long as it was renewed, or until its name's next event.
    """

    def __init__(self, events: NameEvents, life: Lifetime, spoken: Spoken) -> None:
        events = _with_renewals_merged(events, life)
        by_name = np.argsort(events.name, kind="stable")
        self._names, self._life = events.name[by_name], life
        keys = _keys(np.repeat(*runs(self._names)), events.ts[by_name])
        by_time = np.argsort(keys, kind="stable")
        self._keys = keys[by_time]
        self.events = NameEvents.joined([events, _GUARD]).take(np.append(by_name[by_time], len(by_name)))
        self._find_passings(spoken)
        self.frees, rows = self.events.name == self.events.to, np.arange(len(keys) + 1)
        if life.follows_speech:
            self._renew_by(spoken)
        self._last_freeing = np.maximum.accumulate(np.where(self.frees, rows, NONE))
        self._next_freeing = np.minimum.accumulate(np.where(self.frees, rows, rows[-1])[::-1])[::-1]

    def rows_of(self, name: int) -> range:
        return range(*(int(self._names.searchsorted(np.uint64(name), side)) for side in _SIDES))

    def _find_passings(self, spoken: Spoken) -> None:
        events = self.events
        if names := set(events.name[events.is_contested & (events.ts >= spoken.since)].tolist()):
            said = {stable_hash(name): times for name, times in spoken.times.items()}
            for name in names:
                self._pass_through(self.rows_of(name), said.get(name, ()), spoken.since)

    def _pass_through(self, rows: range, said: Sequence[float], since: float) -> None:
        """Where one person passed through the name, its freeing moves to just after they were given it."""
        events = self.events

        def frees(row: int) -> bool:
            return bool(events.name[row] == events.to[row])

        instants = [list(together) for _, together in groupby(rows, events.ts.__getitem__)]
        for now, after in zip(instants, [*instants[1:], []], strict=True):
            if len(now) != 2 or not frees(now[0]) or (ts := float(events.ts[now[0]])) < since:
                continue
            before, just_after = now[0] - 1, math.nextafter(ts, math.inf)
            last_ts = float(events.ts[before]) if before in rows else -math.inf
            is_held = (
                (before in rows and not frees(before) and ts < (events.until[before] or self._life.end_of(last_ts)))
                or (len(after) == 1 and frees(after[0]))
                or bisect_left(said, last_ts) < bisect_left(said, ts)
                or bisect_left(said, just_after) < bisect_left(said, events.ts[after[0] if after else NONE])
            )
            if not is_held:
                for column in events[:-1]:
                    column[now] = column[now[::-1]]
                events.ts[now[1]] = self._keys.imag[now[1]] = just_after

    def _renew_by(self, spoken: Spoken) -> None:
        """A giving lasts for its life after each line that it applies to."""
        events, life = self.events, self._life
        for name, said in spoken.times.items():
            for row in (row for row in self.rows_of(stable_hash(name)) if not self.frees[row]):
                until = life.end_of(events.ts.item(row))
                while (last := bisect_left(said, until) - 1) >= 0 and life.end_of(said[last]) > until:
                    until = life.end_of(said[last])
                events.until[row] = until

    def _next(self, names: Hashes, ts: Times, side: Literal["left", "right"]) -> Places:
        """The row that follows each name's events up to that time, which may be another name's."""
        return self._keys.searchsorted(_keys(self._names.searchsorted(names), ts), side)

    def _own(self, rows: Places, names: Hashes) -> Places:
        return np.where((self.events.name[rows] == names) & (rows < len(self._names)), rows, NONE)

    def _lasting(self, rows: Places, ts: Times) -> Places:
        """Those that are givings, and have not lapsed by these times."""
        ends = _ends(self.events.ts[rows], self.events.until[rows], self._life)
        return np.where(~self.frees[rows] & (ts < ends), rows, NONE)

    def lending(self, names: Hashes, ts: Times) -> Places:
        """The giving that applies just before each time, as at a range's end."""
        return self._lasting(self._own(self._next(names, ts, "left") - 1, names), ts)

    def applying(self, speakers: Hashes, speaker: Places, ts: Times) -> Places:
        """The giving that applies to each message, or else its name's next freeing.

        Few of the speakers have an event among the messages' times, and only theirs need a search of their own.
        """
        edges = ts.min(initial=math.inf), ts.max(initial=-math.inf)
        first, last = (self._next(speakers, np.full(len(speakers), edge), "right") for edge in edges)
        names, following, unsure = speakers[speaker], first[speaker], (first != last)[speaker]
        following[unsure] = self._next(names[unsure], ts[unsure], "right")
        given = self._lasting(self._own(following - 1, names), ts)
        return np.where(given == NONE, self._own(self._next_freeing[following], names), given)

    def in_force(self, names: Hashes, ts: Times) -> Places:
        """The giving that another alias of each time finds. A freeing just then is taken not to have happened."""
        following = self._next(names, ts, "left")
        rows = self._own(following - 1, names)
        given = np.flatnonzero((self.events.ts[following] == ts) & ~self.frees[following])
        rows[given] = self._own(self._next(names[given], ts[given], "right") - 1, names[given])
        rows = self._lasting(rows, ts)
        for place, takes_away in self._repeats(self._own(self._last_freeing[following - 1], names), ts).items():
            earlier = range(following[place] - 1, NONE, -1)
            rows[place] = next(row for row in earlier if not self.frees[row]) if takes_away else NONE
        return rows

    def tenures(self, names: Hashes, ts: Times) -> tuple[Times, Times]:
        """The freeings between which each name was the own name of whoever had not freed it before that time."""
        following = self._next(names, ts, "left")
        last = self._own(self._last_freeing[following - 1], names)
        since = np.where(last == NONE, -math.inf, self.events.ts[last])
        until = self.events.ts[self._own(self._next_freeing[following], names)]
        repeated = list(self._repeats(last, ts))
        since[repeated] = until[repeated] = ts[repeated]
        return since, until

    def were_freed(self, names: Hashes) -> NDArray[np.bool_]:
        return np.asarray(self._own(self._next_freeing[self._names.searchsorted(names)], names) != NONE)

    def _repeats(self, freeings: Places, ts: Times) -> dict[int, bool]:
        """The places at which the time is that of a repeat of the freeing, each with what the repeat says."""
        near = np.flatnonzero((freeings != NONE) & (ts <= self.events.at[freeings])).tolist()
        found = ((place, self.events.repeats(freeings[place]).get(ts[place])) for place in near)
        return {place: takes_away for place, takes_away in found if takes_away is not None}


_SIDES: tuple[Literal["left", "right"], ...] = "left", "right"
