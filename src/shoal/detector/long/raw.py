"""A long result straight from messages, with nothing stored in between."""

from collections.abc import Iterator, Mapping
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from shoal.arrays.runs import distinct
from shoal.collectives.team import Team
from shoal.detector.findings import Findings
from shoal.detector.long.search import LongFound, long_pass
from shoal.detector.long.summary import HOUR_S, HourSummary, summarize
from shoal.detector.long.words import WordTable, WordUsers, word_table
from shoal.records.question import Question
from shoal.records.record import Message
from shoal.records.table import Table


def detect_long(table: Table, question: Question, team: Team, members: set[str], *_: object) -> Findings | None:
    """As `detect` does, but for slow campaigns, which go by no facts."""
    found = long_from_messages(table, question.start, question.end, team)
    members.update(found.members)
    return found.findings


def long_from_messages(
    table: Table, start: int, end: int, team: Team, every_s: int = HOUR_S, pinned: Mapping[int, WordTable] | None = None
) -> LongFound:
    """A collective operation on each seat's counted messages, which all lie in the range."""

    def read(wanted: list[tuple[str, int]]) -> list[Message]:
        rows, pairs = np.flatnonzero(np.isin(table.ts.astype(np.int64), [ts for _, ts in wanted])).tolist(), set(wanted)
        people = [(row, table.names[table.user[row]]) for row in rows]
        return [replace(table.message(row), user=name) for row, name in people if (name, int(table.ts[row])) in pairs]

    with team.phase("summarize", "counts"):
        summaries = list(summaries_of(table, team, every_s, pinned))
    return long_pass(summaries, start, end, team, read)


def summaries_of(
    table: Table, team: Team, every_s: int = HOUR_S, pinned: Mapping[int, WordTable] | None = None
) -> Iterator[HourSummary]:
    """One for each span in which any seat has a message. A span's words are counted unless its start is `pinned`."""
    span = (table.ts // every_s).astype(np.int64)
    order, spans = np.argsort(span), team.combine(distinct(span), lambda parts: distinct(np.concatenate(parts)))
    edges = pairwise([*np.searchsorted(span[order], spans).tolist(), len(order)])
    for number, (low, high) in zip(spans.tolist(), edges, strict=True):
        part = table.take(np.sort(order[low:high]))
        yield summarize(part, (pinned or {}).get(number * every_s) or word_table([WordUsers.of(part)], team))
