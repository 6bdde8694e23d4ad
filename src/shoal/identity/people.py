"""From saved records to counted messages: each one once, under its person's name, at that person's seat."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.collectives.team import Team
from shoal.identity.aliases import Aliases, Holder, Spoken, contested
from shoal.identity.copies import Copies, copies_among, in_turns, message_keys, repeated, roughly_among, true_times
from shoal.identity.mistimed import without_mistimed
from shoal.identity.nearby import Nearby, Outside
from shoal.identity.own_clock import OwnClocks
from shoal.identity.same_message import CopyRules
from shoal.records.lifetime import Lifetime
from shoal.records.question import Question
from shoal.records.record import Alias, Stamp, decode_stub, mixed, stable_hash, stable_hashes
from shoal.records.stamps import Witnesses
from shoal.records.stubs import Stubs
from shoal.records.table import Stack, Table

_BLOCK = 8192  # rows hashed at once: few enough that the temporaries reuse their memory
_HALF = np.uint64(32)


@dataclass(frozen=True)
class Counted:
    """One seat's. The counts add up to the team's, and so, modulo 2**64, do the `fingerprint`s of the messages.

    `counted_earlier` messages have a copy in the range, but are left out for one before it. Those `taken_over` count
    here despite a copy before the range, which an earlier range may have counted for want of this one's.
    """

    table: Table
    other_names: dict[str, list[str]]
    messages: int
    users: int
    counted_earlier: int
    fingerprint: int
    taken_over: int
    held_since: dict[str, float] = field(default_factory=dict)


@dataclass
class _Seat:
    """One seat's rows. `inside` marks those of the stack that are in the range, and still this seat's.

    `said_at` has the times at which names are resolved, for the stack and for `outside`, where any name has an alias.
    """

    stack: Stack
    inside: NDArray[np.bool_]
    outside: Outside
    stamps: list[Stamp]
    said_at: tuple[NDArray[np.float64], NDArray[np.float64]] = (np.empty(0), np.empty(0))
    other_names: dict[str, set[str]] = field(default_factory=lambda: defaultdict(set))

    def add(self, records: list[bytes], people: NDArray[np.int32], *, inside: bool) -> None:
        if records:
            self.stack.extend([Table.of(records)], people)
            self.inside = np.concatenate([self.inside, np.full(len(records), inside)])


class _Aliased(NamedTuple):
    """The rows that an alias applies to, and for each, that alias's place in a list."""

    rows: NDArray[np.intp]
    which: NDArray[np.intp]


_Arrival = tuple[str, float, str, list[bytes], list[bytes], list[Stamp]]
"""A `Holder`'s two fields, a name that they spoke under, its records inside the range and outside, and their stamps."""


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
        outside = Outside([*map(Stubs.of_table, tables), *nearby.stubs], stack, nearby, question)
        seat = _Seat(stack, inside, outside, nearby.all_stamps())
        earliest = Lifetime.of(alias_life).oldest_at(nearby.since)
        until = nearby.aliases_until
        saved = [each for each in aliases if earliest <= each.ts < until]
        stamps = (each for each in seat.stamps if nearby.since <= each.ts < nearby.until)
        known = without_mistimed(saved, nearby.clocks, until, team, stamps, partial(_records_of, seat, nearby))
        own_clocks = OwnClocks(saved, known, nearby.clocks, question.end)
        # A later giving says whose the later copies are. A later freeing would change what the range calls people.
        known = [alias for alias in known if alias.ts < question.end or alias.user != alias.same_as]
        _find_times_said(seat, {alias.user for alias in known}, nearby, own_clocks)
        resolver = Aliases(known, alias_life, _spoken(seat, contested(known), nearby.since, question.end))
        holders = _put_under_people(seat, resolver, question.end, team)
        copies = _drop_copies(seat, question.start, nearby)
        if question.rooms is not None:
            rooms = stable_hashes(question.rooms)
            seat.inside &= stack.each(lambda part: np.isin(part.room, rooms))
        table = stack.take(seat.inside).within_rate()
        held_since = resolver.held_since(table.names, holders, question.end)
        others = {
            person: sorted(seat.other_names[person] - {person}) for person in seat.other_names.keys() & table.names
        }
        others = {person: names for person, names in others.items() if names}
        # A result shows both, and a tenure changes a group's id.
        about = stable_hashes(f"{value} {person}" for person, value in (*held_since.items(), *others.items()))
        fingerprint = (_hash(table) + int(about.sum(dtype=np.uint64))) % 2**64
        totals = len(table), len(table.names), copies.counted_earlier, fingerprint, copies.taken_over
    return Counted(table, others, *totals, held_since)


def _find_times_said(seat: _Seat, aliased: set[str], nearby: Nearby, own_clocks: OwnClocks) -> None:
    """Copies may lie on both sides of a rename, so all go to whoever held the name at the earliest right one."""
    stack, outside = seat.stack, seat.outside
    has_alias = np.zeros(len(stack.numbers), np.bool_)
    has_alias[[stack.numbers[name] for name in aliased if name in stack.numbers]] = True
    if not has_alias.any():
        return
    now, around = np.flatnonzero(has_alias[stack.user] & seat.inside), np.flatnonzero(has_alias[outside.user])
    user = np.append(stack.user[now], outside.user[around])
    keys, rules = message_keys(user, np.append(stack.at("id", now), outside.id[around])), _rules(seat, nearby)
    seat.said_at = stack.each(lambda part: part.ts), outside.ts.copy()
    for rivals in in_turns(repeated(keys), keys):
        own, others = now[rivals[rivals < len(now)]], around[rivals[rivals >= len(now)] - len(now)]
        records = [*stack.records(own), *outside.records(others)]
        for place, ts in own_clocks.times_said(true_times(user[rivals].tolist(), records, rules), records).items():
            if place < len(own):
                seat.said_at[0][own[place]] = ts
            else:
                seat.said_at[1][others[place - len(own)]] = ts


def _records_of(seat: _Seat, nearby: Nearby, names: set[str]) -> Iterator[bytes]:
    """Those in the range, and just before and after it."""
    stack, outside = seat.stack, seat.outside
    numbers = [stack.numbers[name] for name in names if name in stack.numbers]
    is_near = np.isin(outside.user, numbers) & (outside.ts >= nearby.since) & (outside.ts < nearby.until)
    yield from stack.each_record(np.flatnonzero(np.isin(stack.user, numbers) & seat.inside))
    yield from outside.records(np.flatnonzero(is_near))


def _rules(seat: _Seat, nearby: Nearby) -> CopyRules:
    return CopyRules(nearby.clocks, Witnesses(lambda: seat.stamps))


def _spoken(seat: _Seat, names: set[str], since: float, end: float) -> Spoken:
    stack, outside = seat.stack, seat.outside
    numbers = {stack.numbers[name]: name for name in names if name in stack.numbers}
    if not numbers:
        return Spoken(since)
    now = np.flatnonzero(np.isin(stack.user, list(numbers)) & seat.inside)
    before = np.flatnonzero(np.isin(outside.user, list(numbers)) & (outside.ts >= since) & (outside.ts < end))
    user, ts = (
        np.append(stack.user[now], outside.user[before]),
        np.append(seat.said_at[0][now], seat.said_at[1][before]),
    )
    return Spoken.of(since, zip(map(numbers.__getitem__, user.tolist()), ts.tolist(), strict=True))


def _drop_copies(seat: _Seat, start: int, nearby: Nearby) -> Copies:
    stack, outside = seat.stack, seat.outside
    keys = message_keys(stack.user, stack.each(lambda part: part.id))[seat.inside]
    theirs = message_keys(outside.user, outside.id)
    likely = roughly_among(theirs, keys)
    keys = keys[roughly_among(keys >> _HALF, theirs[likely] >> _HALF)]  # other bits, so other strays get through
    likely = likely[roughly_among(theirs[likely], keys)]
    rivals = likely[np.isin(theirs[likely], keys)]
    first_rival = len(seat.inside)
    seat.add(outside.records(rivals), outside.user[rivals], inside=False)

    copies = copies_among(stack, seat.inside, np.arange(len(seat.inside)) >= first_rival, start, _rules(seat, nearby))
    seat.inside[copies.spare] = False
    names, prevailing = list(stack.numbers), np.sort(copies.prevailing)
    for person, record in zip(stack.user[prevailing].tolist(), stack.records(prevailing), strict=True):
        seat.other_names[names[person]].add(decode_stub(record).user)  # a recount of this person has to find that copy
    return copies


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
    stamps = _stamps_by_second(seat.stamps, {in_force[number].user for number in records})
    for number, sides in records.items():
        name_hash = stable_hash(name := in_force[number].user)
        seconds = {int(decode_stub(record).ts) for side in sides for record in side} if name_hash in stamps else ()
        theirs = [stamp for second in seconds for stamp in stamps[name_hash].get(second, ())]
        leaving[int(seats[number])].append((*own[number], name, *sides, theirs))

    arrived = team.exchange(leaving)
    _take_in(seat, arrived, [aliases.shown(Holder(name, ts), holders, end) for name, ts, *_ in arrived])
    return holders


def _stamps_by_second(stamps: list[Stamp], names: set[str]) -> dict[int, dict[int, list[Stamp]]]:
    """For each of these names' hashes that has any."""
    wanted, found = set(stable_hashes(names).tolist()), dict[int, dict[int, list[Stamp]]]()
    for each in stamps if wanted else ():
        if each.name_hash in wanted:
            found.setdefault(each.name_hash, {}).setdefault(int(each.ts), []).append(each)
    return found


def _take_in(seat: _Seat, arrived: list[_Arrival], people: list[str]) -> None:
    if not arrived:
        return
    _, _, names, inside, outside, stamps = zip(*arrived, strict=True)
    seat.stamps += msgspec.convert([stamp for some in stamps for stamp in some], list[Stamp])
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
        np.concatenate([seat.said_at[0][now], seat.said_at[1][around]]),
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
