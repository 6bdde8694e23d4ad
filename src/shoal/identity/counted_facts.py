"""What one seat's people said besides their words: their messages' facts, and their joins and parts."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, matches
from shoal.identity.copies import Rows, are_touched, message_keys
from shoal.identity.seat_rows import SeatRows
from shoal.records.caps import QUARTER_S
from shoal.records.fact_columns import FactColumns
from shoal.records.presences import Presences
from shoal.records.record import mixed, stable_hashes
from shoal.records.table import Table


class CountedFacts(NamedTuple):
    """A fact may be listed more than once, since each copy of a record has its own."""

    of_messages: FactColumns
    """By the rows of the counted table."""
    presences: Presences
    """Those of the range whose name is their person's."""

    @classmethod
    def of_table(cls, table: Table) -> "CountedFacts":
        """For messages that have no copies, joins or parts."""
        return cls(table.facts(), Presences.of())

    @classmethod
    def of(cls, seat: SeatRows, table: Table, copies: Rows, presences: Iterable[bytes]) -> "CountedFacts":
        """The `table` has the rows that are inside. `copies` reached into the range too, and do not count."""
        stack, every = seat.stack, seat.stack.facts()
        facts, extra = (every.take(some[every.row]) for some in (seat.inside, are_touched(copies, len(seat.inside))))
        facts = facts._replace(row=np.cumsum(seat.inside, dtype=np.int32)[facts.row] - 1)
        if len(rows := extra.row.astype(np.intp)):
            keys = message_keys(stack.user[seat.inside], table.id) + mixed(table.room)
            wanted = message_keys(stack.user[rows], stack.at("id", rows)) + mixed(stack.at("room", rows))
            place, which = matches(keys[order := np.argsort(keys)], wanted)
            extra = extra.take(which)._replace(row=order[place].astype(np.int32))
            facts = FactColumns.joined([facts, extra])
        return cls(facts, _of_the_range(Presences.of(presences), seat))

    def fingerprint(self, table: Table) -> int:
        """Their part of the counted messages'. It is 0 without facts, and the same however often a record was saved.

        Those of several quarter hours add up to that of the whole.
        """
        (row, family, value), moves = self.of_messages, self.presences
        parts = [np.zeros(0, np.uint64)]
        if len(row):
            parts.append(_hashed(_keys(table)[row], family, value))
        if len(moves.ts):
            mover = mixed(moves.name + (moves.ts // QUARTER_S).astype(np.uint64))
            visit, order = mixed(mover + moves.is_join) + moves.room, np.argsort(moves.ts)
            first = order[np.unique(visit[order], return_index=True)[1]]
            parts.append(_hashed(visit[first], np.zeros_like(first), moves.ts[first].view(np.uint64)))
            parts.append(_hashed(mover[moves.facts.row], *moves.facts[1:]))
        return int(distinct(np.concatenate(parts)).sum(dtype=np.uint64))


def _keys(table: Table) -> Array:
    """A hash of each message, which is the same in any table."""
    return mixed(mixed(stable_hashes(table.names)[table.user] + table.id) + table.room + table.ts.view(np.uint64))


def _hashed(owner: Array, family: Array, value: Array) -> Array:
    return mixed(mixed(owner + family.astype(np.uint64)) + value)


def _of_the_range(presences: Presences, seat: SeatRows) -> Presences:
    """One under a name that an alias gives to somebody else, or that has changed hands, is left out.

    It could only count for its person on that person's seat, and a missed join is better than a stranger's.
    """
    question = seat.question
    keep = (presences.ts >= question.start) & (presences.ts < question.end)
    if question.rooms is not None:
        keep &= np.isin(presences.room, stable_hashes(question.rooms))
    rows = np.flatnonzero(keep)
    keep[rows[seat.aliases.apply_to(presences.name[rows], presences.ts[rows])]] = False
    return presences.take(keep)
