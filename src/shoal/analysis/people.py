"""From saved records to counted messages: each one once, under its person's name, at that person's seat."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import groupby
from operator import itemgetter

import numpy as np
from numpy.typing import NDArray

from shoal.analysis.aliases import Aliases
from shoal.analysis.findings import Question
from shoal.analysis.team import Team
from shoal.records.record import Alias, mixed, stable_hash, stable_hashes
from shoal.records.table import Table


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
        table = Table.concat([part.take((part.ts >= question.start) & (part.ts < question.end)) for part in tables])
        earliest = question.start - retain_s
        known = Aliases((alias for alias in aliases if earliest <= alias.ts < question.end), retain_s)
        table, other_names = _under_people(table, known, team)
        keep = _first_copies(table)
        if question.rooms is not None:
            keep &= np.isin(table.room, stable_hashes(question.rooms))
        table = table.take(keep)
        messages, users, fingerprint = team.sum(np.array([len(table), len(table.names), _hash(table)], np.uint64))
    present = other_names.keys() & table.names
    return Counted(
        table, {person: sorted(other_names[person]) for person in present}, int(messages), int(users), int(fingerprint)
    )


def _under_people(table: Table, aliases: Aliases, team: Team) -> tuple[Table, dict[str, set[str]]]:
    """The rows of this seat's people, wherever they were saved, and the other names that they spoke under."""
    rows, in_force = _aliased_rows(table, aliases)
    person_of = aliases.people(set(in_force), team)
    other_names: dict[str, set[str]] = defaultdict(set)
    if person_of is None:
        return table, other_names

    seat_of = {person: team.seat_of(stable_hash(person)) for person in set(person_of.values())}
    people = [person_of[alias] for alias in in_force]
    stays = np.ones(len(table), np.bool_)
    leaving: dict[int, list[tuple[str, str, bytes]]] = defaultdict(list)
    for row, alias, person in zip(rows, in_force, people, strict=True):
        if seat_of[person] != team.seat:
            stays[row] = False
            leaving[seat_of[person]].append((person, alias.user, table.record(row)))
        elif alias.user != person:
            other_names[person].add(alias.user)

    arrived = team.exchange(leaving)
    for person, name, _ in arrived:
        other_names[person].add(name)
    arrivals = Table.of([record for _, _, record in arrived])
    arrivals = arrivals.renamed(range(len(arrived)), [person for person, _, _ in arrived])
    return Table.concat([table.renamed(rows, people).take(stays), arrivals]), other_names


def _aliased_rows(table: Table, aliases: Aliases) -> tuple[list[int], list[Alias]]:
    """The rows that an alias applies to, and that alias for each."""
    has_alias = np.fromiter(map(aliases.__contains__, table.names), np.bool_, len(table.names))
    candidates = np.flatnonzero(has_alias[table.user])
    rows, in_force = [], []
    users, times = table.user[candidates].tolist(), table.ts[candidates].tolist()
    for row, user, ts in zip(candidates.tolist(), users, times, strict=True):
        if alias := aliases.in_force(table.names[user], ts):
            rows.append(row)
            in_force.append(alias)
    return rows, in_force


def _first_copies(table: Table) -> NDArray[np.bool_]:
    """True for one row of each (person, id): the smallest (ts, room, text), then the smallest name that spoke."""
    keep = np.ones(len(table), np.bool_)
    rows = _repeated(table.id + table.user.astype(np.uint64))
    if not len(rows):
        return keep
    rows = rows[np.lexsort((table.ts[rows], table.id[rows], table.user[rows]))]
    user, id_, ts = table.user[rows], table.id[rows], table.ts[rows]
    leads = np.concatenate([[True], (user[1:] != user[:-1]) | (id_[1:] != id_[:-1])])
    copy_set = np.cumsum(leads) - 1
    earliest = ts == ts[leads][copy_set]

    def wording(row: int) -> tuple[str, str, str]:
        message = table.message(row)
        return message.room, message.text, message.user

    keep[rows] = False
    for _, tied in groupby(zip(copy_set[earliest].tolist(), rows[earliest].tolist(), strict=True), itemgetter(0)):
        keep[min((row for _, row in tied), key=wording)] = True
    return keep


def _repeated(keys: NDArray[np.uint64]) -> NDArray[np.intp]:
    """The places of the keys that occur more than once."""
    ordered = np.sort(keys)
    repeats = ordered[1:][ordered[1:] == ordered[:-1]]
    if not len(repeats):
        return np.empty(0, np.intp)
    return np.flatnonzero(repeats[np.searchsorted(repeats[:-1], keys)] == keys)


def _hash(table: Table) -> int:
    """The sum, modulo 2**64, of a hash of each row's person, id, time, room and keywords."""
    hashes = stable_hashes(table.names)[table.user]
    for column in (table.id, table.ts.view(np.uint64), table.room, table.text):
        hashes = mixed(hashes) + column
    return int(mixed(hashes).sum(dtype=np.uint64))
