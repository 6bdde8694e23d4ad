"""Which relays reported a counted message, by the sightings that are saved with its copies."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np

from shoal.casework.evidence_answer import Said
from shoal.identity.names import founding_name
from shoal.records.record import mixed, stable_hashes
from shoal.records.seen import as_seen
from shoal.records.sightings import names_by_mark
from shoal.records.table import Table
from shoal.refresh.result import Result

SAME_MOMENT_S = 2.0


class Reporters(NamedTuple):
    """An old record shows only one of its relays. Each such has its name and time in `older`."""

    relays: set[str]
    older: list[tuple[str, float]]


def reporters_of(messages: Sequence[Said], saved: Table, result: Result) -> list[Reporters]:
    """`saved` has all the people's copies. One with another text belongs to a message only if it has that one's time.

    Relays are named as the result's coverage names them. Two that share a mark are both left out.
    """
    names = names_by_mark(result.coverage.relay_names)
    by_mark = {mark: some[0] for mark, some in names.items() if len(some) == 1}
    keys = mixed(stable_hashes(saved.names))[saved.user] + saved.id
    keys, found = keys[order := np.argsort(keys)], list[Reporters]()
    for message in messages:
        theirs = {message.name, founding_name(message.user), *result.other_names.get(message.user, ())}
        wanted = mixed(stable_hashes(theirs)) + stable_hashes([message.id])
        spans = zip(keys.searchsorted(wanted), keys.searchsorted(wanted, "right"), strict=True)
        rows = [row for first, last in spans for row in order[first:last].tolist()]
        found.append(_reporters(message, saved, rows, by_mark, result.end - result.start))
    return found


def _reporters(message: Said, saved: Table, rows: Collection[int], names: dict[int, str], span_s: int) -> Reporters:
    found, text = Reporters(set(), []), as_seen(message.text).casefold()
    for row in rows:
        if (copy := saved.message(row)).room == message.room:
            _, marks, times = saved.sightings(one := np.array([row]))
            marks = marks[
                abs(times - message.ts) <= (span_s if as_seen(copy.text).casefold() == text else SAME_MOMENT_S)
            ]
            found.relays.update(names[mark] for mark in marks.tolist() if mark in names)
            if len(marks) and saved.summary(one).is_old[0]:
                found.older.append((copy.user, copy.ts))
    return found
