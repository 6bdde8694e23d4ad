"""From saved records to counted messages: each one once, under its person's name, at that person's seat."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.collectives.team import Team
from shoal.identity.aliases import Aliases, Holder, Spoken, contested
from shoal.identity.clocks import without_mistimed
from shoal.identity.copies import copies_among, message_keys, roughly_among
from shoal.identity.nearby import Nearby, Outside
from shoal.records.lifetime import Lifetime
from shoal.records.question import Question
from shoal.records.record import Alias, decode_stub, mixed, stable_hashes
from shoal.records.stubs import Stubs
from shoal.records.table import Stack, Table

_BLOCK = 8192  # rows hashed at once: few enough that the temporaries reuse their memory
_HALF = np.uint64(32)


@dataclass(frozen=True)
class Counted:
    """One seat's. The counts add up to the team's, and so, modulo 2**64, do the `fingerprint`s of the messages.

    `counted_earlier` messages have a copy in the range, but are left out for one before it.
    """

    table: Table
    other_names: dict[str, list[str]]
    messages: int
    users: int
    counted_earlier: int
    fingerprint: int
    held_since: dict[str, float] = field(default_factory=dict)


@dataclass
class _Seat:
    """One seat's rows. `inside` marks those of the stack that are in the range, and still this seat's."""

    stack: Stack
    inside: NDArray[np.bool_]
    outside: Outside
    other_names: dict[str, set[str]] = field(default_factory=lambda: defaultdict(set))

    def add(self, records: list[bytes], people: NDArray[np.int32], *, inside: bool) -> None:
        if records:
            self.stack.extend([Table.of(records)], people)
            self.inside = np.concatenate([self.inside, np.full(len(records), inside)])


class _Aliased(NamedTuple):
    """The rows that an alias applies to, and for each, that alias's place in a list."""

    rows: NDArray[np.intp]
    which: NDArray[np.intp]


_Arrival = tuple[str, float, str, list[bytes], list[bytes]]
"""A `Holder`'s two fields, a name that they spoke under, and its records inside the range and outside."""


def counted(
    tables: Sequence[Table],
    aliases: Sequence[Alias],
    question: Question,
    alias_life: Lifetime | int,
    team: Team,
    nearby: Nearby | None = None,
) -> Counted:
    """Each seat passes the messages, aliases and nearby records of its own lanes. A collective operation."""
    with team.phase("people", "aliases"):
        stack, nearby = Stack(tables), nearby or Nearby(question.start, question.end)
        inside = stack.each(lambda part: (part.ts >= question.start) & (part.ts < question.end))
        seat = _Seat(stack, inside, Outside([*map(Stubs.of_table, tables), *nearby.stubs], stack, nearby, question))
        earliest = Lifetime.of(alias_life).oldest_at(nearby.since)
        known = without_mistimed([alias for alias in aliases if earliest <= alias.ts < question.end], nearby.clocks)
        resolver = Aliases(known, alias_life, _spoken(seat, contested(known), nearby.since, question.end))
        # A wrong time may give a copy to another of its name's holders, so those are dropped first.
        counted_earlier = _drop_copies(seat, nearby) if any(nearby.clocks.values()) else 0
        holders = _put_under_people(seat, resolver, question.end, team)
        counted_earlier += _drop_copies(seat, nearby)
        if question.rooms is not None:
            rooms = stable_hashes(question.rooms)
            seat.inside &= stack.each(lambda part: np.isin(part.room, rooms))
        table = stack.take(seat.inside).within_rate()
        totals = len(table), len(table.names), counted_earlier, _hash(table)
    held_since = resolver.held_since(table.names, holders, question.end)
    others = {person: sorted(seat.other_names[person] - {person}) for person in seat.other_names.keys() & table.names}
    return Counted(table, {person: names for person, names in others.items() if names}, *totals, held_since)


def _spoken(seat: _Seat, names: set[str], since: float, end: float) -> Spoken:
    stack, outside = seat.stack, seat.outside
    numbers = {stack.numbers[name]: name for name in names if name in stack.numbers}
    if not numbers:
        return Spoken(since)
    now = np.flatnonzero(np.isin(stack.user, list(numbers)) & seat.inside)
    before = np.flatnonzero(np.isin(outside.user, list(numbers)) & (outside.ts >= since) & (outside.ts < end))
    user, ts = np.append(stack.user[now], outside.user[before]), np.append(stack.at("ts", now), outside.ts[before])
    return Spoken.of(since, zip(map(numbers.__getitem__, user.tolist()), ts.tolist(), strict=True))


def _drop_copies(seat: _Seat, nearby: Nearby) -> int:
    """Returns how many messages counted before the range."""
    stack, outside = seat.stack, seat.outside
    keys = message_keys(stack.user, stack.each(lambda part: part.id))[seat.inside]
    theirs = message_keys(outside.user, outside.id)
    likely = roughly_among(theirs, keys)
    keys = keys[roughly_among(keys >> _HALF, theirs[likely] >> _HALF)]  # other bits, so other strays get through
    likely = likely[roughly_among(theirs[likely], keys)]
    rivals = likely[np.isin(theirs[likely], keys)]
    first_rival = len(seat.inside)
    seat.add(outside.records(rivals), outside.user[rivals], inside=False)

    copies = copies_among(stack, seat.inside, np.arange(len(seat.inside)) >= first_rival, nearby.clocks)
    seat.inside[copies.spare] = False
    names, prevailing = list(stack.numbers), np.sort(copies.prevailing)
    for person, record in zip(stack.user[prevailing].tolist(), stack.records(prevailing), strict=True):
        seat.other_names[names[person]].add(decode_stub(record).user)  # a recount of this person has to find that copy
    return copies.counted_earlier


def _put_under_people(seat: _Seat, aliases: Aliases, end: int, team: Team) -> dict[Alias, Holder]:
    """Gives each aliased row to its person, at the seat of the name that they began under."""
    stack, outside = seat.stack, seat.outside
    now, around, in_force = _aliased_rows(seat, aliases)
    holders = aliases.people([*in_force, *aliases.retakings(end)], team)
    own = [holders[alias] for alias in in_force]
    seats = team.seats_of(stable_hashes([holder.name for holder in own]))
    stays = seats == team.seat
    people = [aliases.shown(holder, holders, end) if here else "" for holder, here in zip(own, stays, strict=True)]
    numbers = stack.numbered(people)  # those who leave share the empty name, which nobody has
    stack.user[now.rows], outside.user[around.rows] = numbers[now.which], numbers[around.which]
    for number in np.unique(now.which[stays[now.which]]).tolist():
        seat.other_names[people[number]].add(in_force[number].user)

    seat.inside[now.rows[~stays[now.which]]] = False
    records: dict[int, tuple[list[bytes], list[bytes]]] = defaultdict(lambda: ([], []))
    for side, (source, (rows, which)) in enumerate(((stack.records, now), (outside.records, around))):
        for number, record in zip(which[~stays[which]].tolist(), source(rows[~stays[which]]), strict=True):
            records[number][side].append(record)
    leaving: dict[int, list[_Arrival]] = defaultdict(list)
    for number, sides in records.items():
        leaving[int(seats[number])].append((*own[number], in_force[number].user, *sides))

    arrived = team.exchange(leaving)
    _take_in(seat, arrived, [aliases.shown(Holder(name, ts), holders, end) for name, ts, *_ in arrived])
    return holders


def _take_in(seat: _Seat, arrived: list[_Arrival], people: list[str]) -> None:
    if not arrived:
        return
    _, _, names, inside, outside = zip(*arrived, strict=True)
    for person, name, some in zip(people, names, inside, strict=True):
        if some:
            seat.other_names[person].add(name)
    owners = np.repeat(seat.stack.numbered(people), list(map(len, inside)))
    seat.add([record for some in inside for record in some], owners, inside=True)
    stubs = Stubs.of([record for some in outside for record in some])
    user = np.repeat(np.arange(len(people), dtype=np.int32), list(map(len, outside)))
    seat.outside.extend([stubs._replace(names=people, user=user)])


def _aliased_rows(seat: _Seat, aliases: Aliases) -> tuple[_Aliased, _Aliased, list[Alias]]:
    """The aliased rows inside the range, those outside, and the list of the aliases that apply to either."""
    stack, outside = seat.stack, seat.outside
    known = aliases.of_names(stack.numbers)
    owners = stack.numbered([alias.user for alias in known])
    has_alias = np.zeros(len(stack.numbers), np.bool_)
    has_alias[owners] = True
    now, around = np.flatnonzero(has_alias[stack.user] & seat.inside), np.flatnonzero(has_alias[outside.user])
    user, ts = (
        np.concatenate([stack.user[now], outside.user[around]]),
        np.concatenate([stack.at("ts", now), outside.ts[around]]),
    )
    places = aliases.applying(known, owners, user, ts)
    used, which = np.unique(places[places >= 0], return_inverse=True)
    now, around = now[places[: len(now)] >= 0], around[places[len(now) :] >= 0]
    in_force = [known[place] for place in used.tolist()]
    return _Aliased(now, which[: len(now)]), _Aliased(around, which[len(now) :]), in_force


def _hash(table: Table) -> int:
    """The sum, modulo 2**64, of a hash of each row's person, id, time, room and keywords."""
    names, total = stable_hashes(table.names), 0
    for first in range(0, len(table), _BLOCK):
        rows = slice(first, first + _BLOCK)
        hashes = names[table.user[rows]]
        for column in (table.id, table.ts.view(np.uint64), table.room, table.text):
            hashes = mixed(hashes) + column[rows]
        total += int(mixed(hashes).sum(dtype=np.uint64))
    return total % 2**64
