"""From saved records to counted messages: each one once, under its person's name, at that person's seat."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.analysis.aliases import Aliases
from shoal.analysis.findings import Question
from shoal.analysis.team import Team
from shoal.records.record import Alias, Message, mixed, stable_hashes
from shoal.records.table import Stack, Table

_decode = msgspec.msgpack.Decoder(Message).decode
_BLOCK = 8192  # rows hashed at once: few enough that the temporaries reuse their memory


@dataclass(frozen=True)
class Counted:
    """`table` and `other_names` are this seat's. The counts, and an order-free hash of the messages, are the team's."""

    table: Table
    other_names: dict[str, list[str]]
    messages: int
    users: int
    fingerprint: int


def counted(
    tables: Sequence[Table], aliases: Sequence[Alias], question: Question, retain_s: int, team: Team
) -> Counted:
    """Each seat passes the messages and aliases of its own lanes. A collective operation."""
    with team.phase("people", "aliases"):
        stack = Stack(tables)
        keep = stack.each(lambda part: (part.ts >= question.start) & (part.ts < question.end))
        earliest = question.start - retain_s
        known = Aliases((alias for alias in aliases if earliest <= alias.ts < question.end), retain_s)
        keep, other_names = _under_people(stack, keep, known, team)
        keep[_spare_copies(stack, keep)] = False
        if question.rooms is not None:
            rooms = stable_hashes(question.rooms)
            keep &= stack.each(lambda part: np.isin(part.room, rooms))
        table = stack.take(keep)
        messages, users, fingerprint = team.sum(np.array([len(table), len(table.names), _hash(table)], np.uint64))
    present = other_names.keys() & table.names
    return Counted(
        table, {person: sorted(other_names[person]) for person in present}, int(messages), int(users), int(fingerprint)
    )


def _under_people(
    stack: Stack, keep: NDArray[np.bool_], aliases: Aliases, team: Team
) -> tuple[NDArray[np.bool_], dict[str, set[str]]]:
    """Renames rows and adds other seats'. Returns the rows of this seat's people, and their other names."""
    rows, which, in_force = _aliased_rows(stack, keep, aliases)
    person_of = aliases.people(in_force, team)
    other_names: dict[str, set[str]] = defaultdict(set)
    if person_of is None:
        return keep, other_names

    people = [person_of[alias] for alias in in_force]
    seats = team.seats_of(stable_hashes(people))
    stack.user[rows] = stack.numbered(people)[which]
    leaves = seats[which] != team.seat
    keep[rows[leaves]] = False
    records: dict[int, list[bytes]] = defaultdict(list)
    for number, record in zip(which[leaves].tolist(), stack.records(rows[leaves]), strict=True):
        records[number].append(record)
    leaving: dict[int, list[tuple[str, str, list[bytes]]]] = defaultdict(list)
    for number, (alias, person, seat) in enumerate(zip(in_force, people, seats.tolist(), strict=True)):
        if seat != team.seat:
            leaving[seat].append((person, alias.user, records[number]))
        elif alias.user != person:
            other_names[person].add(alias.user)

    arrived = team.exchange(leaving)
    for person, name, _ in arrived:
        other_names[person].add(name)
    arrivals = Table.of([record for _, _, some in arrived for record in some])
    stack.extend([arrivals.renamed(range(len(arrivals)), [person for person, _, some in arrived for _ in some])])
    return np.concatenate([keep, np.ones(len(arrivals), np.bool_)]), other_names


def _aliased_rows(
    stack: Stack, keep: NDArray[np.bool_], aliases: Aliases
) -> tuple[NDArray[np.intp], NDArray[np.intp], list[Alias]]:
    """The rows that an alias applies to, each one's place in a list of those aliases, and that list."""
    known = aliases.of_names(stack.numbers)
    owners = stack.numbered([alias.user for alias in known])
    has_alias = np.zeros(len(stack.numbers), np.bool_)
    has_alias[owners] = True
    rows = np.flatnonzero(has_alias[stack.user] & keep)
    places = aliases.applying(known, owners, stack.user[rows], stack.at("ts", rows))
    used, which = np.unique(places[places >= 0], return_inverse=True)
    return rows[places >= 0], which, [known[place] for place in used.tolist()]


def _spare_copies(stack: Stack, keep: NDArray[np.bool_]) -> NDArray[np.intp]:
    """All rows but one of each (person, id): that with the smallest (ts, room, text), then name that spoke."""
    keys = stack.each(lambda part: part.id)
    keys += stack.user.view(np.uint32)
    rows = _repeated(keys)
    rows = rows[keep[rows]]
    if not len(rows):
        return rows
    user, id_, ts = stack.user[rows], stack.at("id", rows), stack.at("ts", rows)
    order = np.lexsort((ts, id_, user))
    user, id_, ts = user[order], id_[order], ts[order]
    leads = np.concatenate([[True], (user[1:] != user[:-1]) | (id_[1:] != id_[:-1])])
    copy_set = np.cumsum(leads) - 1
    tied = ~leads & (ts == ts[leads][copy_set])

    best = order[leads]
    sets, rivals = copy_set[tied], order[tied]
    read = np.zeros(len(rows), np.bool_)
    read[rivals] = read[best[sets]] = True
    records = np.empty(len(rows), object)
    records[read] = np.fromiter(stack.records(rows[read]), object)
    differs = records[rivals] != records[best[sets]]  # nearly all ties are one record sent twice
    for number, rival in zip(sets[differs].tolist(), rivals[differs].tolist(), strict=True):
        if _wording(records[rival]) < _wording(records[best[number]]):
            best[number] = rival
    return np.delete(rows, best)


def _wording(record: bytes) -> tuple[str, str, str]:
    message = _decode(record)
    return message.room, message.text, message.user


def _repeated(keys: NDArray[np.uint64]) -> NDArray[np.intp]:
    """The places of the keys that occur more than once, and of a few others that end in the same bits."""
    ordered = np.sort(keys)
    repeats = ordered[1:][ordered[1:] == ordered[:-1]]
    low_bits = (1 << min(64 * len(repeats), 8 * len(keys)).bit_length()) - 1
    marked = np.zeros(low_bits + 1, np.bool_)
    marked[repeats.view(np.int64) & low_bits] = True
    return np.flatnonzero(marked[np.bitwise_and(keys, np.uint64(low_bits), out=ordered).view(np.int64)])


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
