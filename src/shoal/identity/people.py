"""From saved records to counted messages: each one once, under its person's name, at that person's seat."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.collectives.team import Team
from shoal.identity.aliases import Aliases
from shoal.identity.copies import Earlier, Past, copies_among
from shoal.records.question import Question
from shoal.records.record import Alias, mixed, stable_hashes
from shoal.records.table import Stack, Table

_BLOCK = 8192  # rows hashed at once: few enough that the temporaries reuse their memory
_ID = np.dtype("<u8")


@dataclass(frozen=True)
class Counted:
    """`table` and `other_names` are this seat's. The counts, and an order-free hash of the messages, are the team's.

    `counted_earlier` messages have a copy in the range, but are left out for one before it.
    """

    table: Table
    other_names: dict[str, list[str]]
    messages: int
    users: int
    counted_earlier: int
    fingerprint: int


class _Aliased(NamedTuple):
    """The rows that an alias applies to, and for each, that alias's place in a list."""

    rows: NDArray[np.intp]
    which: NDArray[np.intp]


def counted(
    tables: Sequence[Table],
    aliases: Sequence[Alias],
    question: Question,
    retain_s: int,
    team: Team,
    earlier: Earlier | None = None,
) -> Counted:
    """Each seat passes the messages, aliases and earlier copies of its own lanes. A collective operation."""
    with team.phase("people", "aliases"):
        stack, earlier = Stack(tables), earlier or Earlier(question.start)
        keep = stack.each(lambda part: (part.ts >= question.start) & (part.ts < question.end))
        past, earliest = Past.of(stack, earlier, question.start), earlier.since - retain_s
        known = Aliases((alias for alias in aliases if earliest <= alias.ts < question.end), retain_s)
        keep, other_names = _under_people(stack, keep, past, known, team)
        copies = copies_among(stack, keep, past)
        keep[copies.spare] = False
        names = list(stack.numbers)
        for person, name in zip(past.user[copies.prevailing], past.name[copies.prevailing], strict=True):
            if name != person:  # a recount of this person has to find that copy
                other_names[names[person]].add(names[name])
        if question.rooms is not None:
            rooms = stable_hashes(question.rooms)
            keep &= stack.each(lambda part: np.isin(part.room, rooms))
        table = stack.take(keep)
        totals = team.sum(np.array([len(table), len(table.names), copies.counted_earlier, _hash(table)], np.uint64))
    present = other_names.keys() & table.names
    return Counted(table, {person: sorted(other_names[person]) for person in present}, *map(int, totals))


def _under_people(
    stack: Stack, keep: NDArray[np.bool_], past: Past, aliases: Aliases, team: Team
) -> tuple[NDArray[np.bool_], dict[str, set[str]]]:
    """Renames rows and the past, and adds other seats'. Returns this seat's people's rows, and their other names."""
    now, before, in_force = _aliased_rows(stack, keep, past, aliases)
    person_of = aliases.people(in_force, team)
    other_names: dict[str, set[str]] = defaultdict(set)
    if person_of is None:
        return keep, other_names

    people = [person_of[alias] for alias in in_force]
    seats, numbers = team.seats_of(stable_hashes(people)), stack.numbered(people)
    stack.user[now.rows], past.user[before.rows] = numbers[now.which], numbers[before.which]
    leaves = seats[now.which] != team.seat
    keep[now.rows[leaves]] = False
    records: dict[int, list[bytes]] = defaultdict(list)
    for number, record in zip(now.which[leaves].tolist(), stack.records(now.rows[leaves]), strict=True):
        records[number].append(record)
    spoke, past_ids = set(now.which.tolist()), _ids_by_alias(past, before, len(in_force))
    leaving: dict[int, list[tuple[str, str, list[bytes], bytes]]] = defaultdict(list)
    for number, (alias, person, seat) in enumerate(zip(in_force, people, seats.tolist(), strict=True)):
        if seat != team.seat:
            leaving[seat].append((person, alias.user, records[number], past_ids[number]))
        elif alias.user != person and number in spoke:
            other_names[person].add(alias.user)

    arrived = team.exchange(leaving)
    for person, name, some, _ in arrived:
        if some:
            other_names[person].add(name)
    return np.concatenate([keep, np.ones(_take_in(arrived, stack, past), np.bool_)]), other_names


def _ids_by_alias(past: Past, before: _Aliased, aliases: int) -> list[bytes]:
    ids = past.id[before.rows[np.argsort(before.which)]].astype(_ID).tobytes()
    ends = (np.cumsum(np.bincount(before.which, minlength=aliases)) * _ID.itemsize).tolist()
    return [ids[first:last] for first, last in zip([0, *ends], ends, strict=False)]


def _take_in(arrived: list[tuple[str, str, list[bytes], bytes]], stack: Stack, past: Past) -> int:
    """Each arrival is a person, a name, its records in the range and its ids before. Returns the stack's new rows."""
    if not arrived:
        return 0
    people, names, records, ids = map(list, zip(*arrived, strict=True))
    table = Table.of([record for some in records for record in some])
    owners = [person for person, some in zip(people, records, strict=True) for _ in some]
    stack.extend([table.renamed(range(len(table)), owners)])
    counts = [len(some) // _ID.itemsize for some in ids]
    name, user = np.repeat(stack.numbered(names), counts), np.repeat(stack.numbered(people), counts)
    past.extend(name, user, np.frombuffer(b"".join(ids), _ID))
    return len(table)


def _aliased_rows(
    stack: Stack, keep: NDArray[np.bool_], past: Past, aliases: Aliases
) -> tuple[_Aliased, _Aliased, list[Alias]]:
    """The stack's aliased rows, the past's, and the list of the aliases that apply to either."""
    known = aliases.of_names(stack.numbers)
    owners = stack.numbered([alias.user for alias in known])
    has_alias = np.zeros(len(stack.numbers), np.bool_)
    has_alias[owners] = True
    now, before = np.flatnonzero(has_alias[stack.user] & keep), np.flatnonzero(has_alias[past.name])
    user, ts = (
        np.concatenate([stack.user[now], past.name[before]]),
        np.concatenate([stack.at("ts", now), past.ts[before]]),
    )
    places = aliases.applying(known, owners, user, ts)
    used, which = np.unique(places[places >= 0], return_inverse=True)
    now, before = now[places[: len(now)] >= 0], before[places[len(now) :] >= 0]
    in_force = [known[place] for place in used.tolist()]
    return _Aliased(now, which[: len(now)]), _Aliased(before, which[len(now) :]), in_force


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
