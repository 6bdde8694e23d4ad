"""A seat's hourly summaries as one whole: where each user has been, and which visits hold each key.

A stay is all of one user's visits to one room. Stays and visits are in order of user, room and hour.
"""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from itertools import count
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import firsts, matches, ranges
from shoal.collectives.team import Team
from shoal.detector.long.columns import end_to_end, paired, totals_by
from shoal.detector.long.summary import NO_KEYS, NO_VISITS, HourSummary, KeyRows, VisitRows
from shoal.records.record import mixed, stable_hashes

STRAY_LINES, STRAY_IN = 2, 200
"""A stranger to a room may have said this many other lines there, if they said so many times as much in all."""
WARM_UP = 4
"""Someone who is passing through a room says at most this many other lines each time."""


class Stays(NamedTuple):
    """The last three are the whole team's totals for the stay's room: its messages, users and passers-by."""

    user: Array
    room: Array
    said: Array
    hours: Array
    room_said: Array
    room_users: Array
    room_passers: Array


class Lives(NamedTuple):
    """Each user's messages, visits, visits of one line, rooms, first hour, and the room in which they say most."""

    said: Array
    visits: Array
    one_liners: Array
    rooms: Array
    first_hour: Array
    home: Array


class InAll(NamedTuple):
    """The whole team's counts, each at least 1. `room_squares` adds up the square of each room's users.

    The last four count the visits of one line and of a few, and those of each that are their user's only one there.
    """

    users: int
    visits: int
    stays: int
    room_squares: int
    one_liners: int
    strange_one_liners: int
    brief_visits: int
    passing_visits: int

    @property
    def rooms(self) -> float:
        """Counted as if all were equally large."""
        return self.stays**2 / self.room_squares


@dataclass(frozen=True, eq=False)
class LongHistory:
    """`stay` is each visit's. `keys` are in order of key and visit, and a row of them is called an entry."""

    names: list[str]
    lives: Lives
    stays: Stays
    visits: VisitRows
    stay: Array
    keys: KeyRows
    in_all: InAll

    @classmethod
    def of(cls, summaries: Iterable[HourSummary], team: Team) -> "LongHistory":
        """A collective operation."""
        names, every, keys = _gathered(summaries)
        order = np.lexsort((every.hour, paired(every.user, every.room)))
        new_stay = firsts(paired(every.user, every.room)[order])
        is_new = new_stay | firsts(every.hour[order])
        number, starts = np.empty(len(order), np.int32), np.flatnonzero(is_new)
        number[order] = np.cumsum(is_new) - 1
        visits = VisitRows(*(np.maximum.reduceat(column[order], starts) for column in every))
        visits = visits._replace(said=np.add.reduceat(every.said[order], starts))
        stay = np.cumsum(new_stay[starts], dtype=np.int32) - 1
        stays = _stays(visits, stay, team)
        keys[0] = number[keys[0]]
        counts = [firsts(stays.user).sum(), len(stay), len(stays.user), stays.room_users.sum()]
        for lines in (1, WARM_UP + 1):
            counts += [(visits.said <= lines).sum(), ((stays.said <= lines) & (stays.hours == 1)).sum()]
        in_all = InAll(*np.maximum(team.sum(np.array(counts)), 1).tolist())
        return cls(names, _lives(visits, stays, len(names)), stays, visits, stay, _by_key(keys), in_all)

    def entries_of(self, keys: Array) -> tuple[Array, Array]:
        """The entries that hold any of these keys, and which of them each holds."""
        return matches(self.keys.key, keys)

    def entries_in(self, visits: Array) -> tuple[Array, Array]:
        """The entries of these visits, and which of them each is in."""
        order, starts = self._by_visit
        lengths = starts[visits + 1] - starts[visits]
        return order[ranges(starts[visits], lengths)], np.repeat(np.arange(len(visits)), lengths)

    def is_stranger(self, stay: Array, messages: Array) -> Array:
        """Whether the user says next to nothing in the room beside so many messages."""
        allowed = np.minimum(self.lives.said[self.stays.user[stay]] // STRAY_IN, STRAY_LINES)
        return np.asarray(self.stays.said[stay] - messages <= allowed)

    def is_passing(self, stay: Array, messages: Array, visits: Array) -> Array:
        """Whether the user is in the room for just so many visits, and says little in them beside so many messages."""
        return np.asarray((self.stays.hours[stay] <= visits) & (self.stays.said[stay] - messages <= WARM_UP * visits))

    @cached_property
    def lots(self) -> Array:
        """A hash of 62 bits for each visit, which is the same on any seat."""
        where = paired(self.visits.hour, self.visits.room).view(np.uint64)
        return (mixed(stable_hashes(self.names)[self.visits.user] + where) >> np.uint64(2)).view(np.int64)

    @cached_property
    def _by_visit(self) -> tuple[Array, Array]:
        sizes = np.bincount(self.keys.visit, minlength=len(self.stay))
        return _stable_order(self.keys.visit), np.cumulative_sum(sizes, include_initial=True)


def _gathered(summaries: Iterable[HourSummary]) -> tuple[list[str], VisitRows, list[Array]]:
    """The summaries end to end, with their names numbered as one."""
    numbers: dict[str, int] = defaultdict(count().__next__)
    visits, keys, before = [NO_VISITS], [[column] for column in NO_KEYS], 0
    for summary in summaries:
        user = np.fromiter(map(numbers.__getitem__, summary.names), np.int32)
        visits.append(summary.visits._replace(user=user[summary.visits.user]))
        for column, more in zip(keys, summary.keys._replace(visit=summary.keys.visit + before), strict=True):
            column.append(more)
        before += len(summary.visits.user)
    return list(numbers), VisitRows(*end_to_end(visits)), [np.concatenate(keys.pop(0)) for _ in NO_KEYS]


def _stays(visits: VisitRows, stay: Array, team: Team) -> Stays:
    starts = np.flatnonzero(firsts(stay))
    said, hours = totals_by(stay, visits.said, len(starts)), np.bincount(stay)
    own = np.stack([said, np.ones_like(said), (hours == 1) & (said <= WARM_UP + 1)], 1)
    rooms = team.keyed(visits.room[starts].astype(np.uint64), own, lambda _, totals: totals)
    return Stays(visits.user[starts], visits.room[starts], said, hours, *rooms.T)


def _lives(visits: VisitRows, stays: Stays, users: int) -> Lives:
    first_hour = np.full(users, np.iinfo(np.int32).max, np.int32)
    np.minimum.at(first_hour, visits.user, visits.hour)
    home = np.zeros(users, np.int64)
    np.maximum.at(home, stays.user, paired(stays.said, stays.room))
    return Lives(
        totals_by(visits.user, visits.said, users),
        np.bincount(visits.user, minlength=users),
        totals_by(visits.user, visits.said == 1, users),
        np.bincount(stays.user, minlength=users),
        first_hour,
        home.astype(np.uint32),
    )


def _stable_order(small: Array) -> Array:
    """The places that sort numbers of 31 bits, and keep equal ones in their order."""
    packed = small.astype(np.int64)
    packed <<= 32
    packed |= np.arange(len(small), dtype=np.int32)
    packed.sort()
    return packed.astype(np.int32)


def _by_key(columns: list[Array]) -> KeyRows:
    """Empties `columns`, to save memory. A visit that came in several summaries may have a key twice, which adds up."""
    order = _stable_order(columns[0])
    order = order[_stable_order((columns[1] >> np.uint64(33)).astype(np.int32)[order])]
    order = order[np.argsort(columns[1][order], kind="stable")]  # which is quick, now that few are out of order
    rows = KeyRows(*(columns.pop(0)[order] for _ in NO_KEYS))
    if (is_new := firsts(rows.key) | firsts(rows.visit)).all():
        return rows
    starts = np.flatnonzero(is_new)
    times = np.minimum(np.add.reduceat(rows.times, starts, dtype=np.int32), 0xFFFF).astype(np.uint16)
    return KeyRows(*(np.minimum.reduceat(column, starts) for column in rows))._replace(times=times)
