"""Cuts a long range into the parts that are searched one by one. The cuts go only by the whole team's counts."""

from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import merge_rows
from shoal.collectives.team import Team
from shoal.detector.suspects import weights_of
from shoal.records.caps import QUARTER_S
from shoal.records.table import Table

FEWEST_MESSAGES = 500
"""Quiet quarter hours join the next until a part has this many, since less chat does not show what is ordinary."""
MOST_PARTS = 200
"""Of a range that is in memory, since each takes a refresh's round trips. Two days fit; beyond that, parts grow."""


class Piece(NamedTuple):
    """A seat's messages of some `quarters` of an hour, with the whole team's `messages` and `weights` in each."""

    table: Table
    quarters: Array
    messages: Array
    weights: Array

    @classmethod
    def of(cls, table: Table, team: Team) -> "Piece":
        """A collective operation."""
        with team.phase("index", "counts"):
            quarter = (table.ts // QUARTER_S).astype(np.int64)
            first = int(quarter.min()) if len(quarter) else 0
            counts = np.column_stack([np.bincount(quarter - first, each) for each in (None, weights_of(table))])
            used = np.flatnonzero(counts[:, 0])
            own = used + first, counts[used].astype(np.int64), used[:, None][:, :0]
            quarters, counts, _ = team.agree(own, merge_rows)
        return cls(table, quarters, *counts.T)

    @classmethod
    def joined(cls, pieces: list["Piece"]) -> "Piece":
        tables, *counts = zip(*pieces, strict=True)
        return cls(Table.concat(tables), *map(np.concatenate, counts))


class RangePart(NamedTuple):
    """`weight` is the whole team's, and `busiest` that of its busiest quarter hour."""

    start: int
    end: int
    table: Table
    weight: int
    busiest: int


def parts_of_whole(whole: Piece, left_out: Array | None = None) -> Iterator[RangePart]:
    """None if it has too few messages for one. The rows that are `left_out` are in none."""
    return _cut(whole, _spans(whole.quarters, whole.messages).tolist(), left_out)


def parts_as_read(pieces: Iterable[Piece], fewest: int) -> Iterator[RangePart]:
    """Each but the last has at least so many messages."""
    waiting, messages = list[RangePart](), 0
    for piece in pieces:
        ends = list[int]()
        for quarter, its_messages in zip(piece.quarters.tolist(), piece.messages.tolist(), strict=True):
            if (messages := messages + its_messages) >= fewest:
                ends.append((quarter + 1) * QUARTER_S)
                messages = 0
        edges = sorted(
            {*(piece.quarters[:1] * QUARTER_S).tolist(), *ends, *((piece.quarters[-1:] + 1) * QUARTER_S).tolist()}
        )
        for part in _cut(piece, list(pairwise(edges))):
            waiting.append(part)
            if ends and part.end <= ends[-1]:
                yield _joined(waiting)
                waiting.clear()
    if waiting:
        yield _joined(waiting)


def _joined(parts: list[RangePart]) -> RangePart:
    _, _, tables, weights, busiest = zip(*parts, strict=True)
    return RangePart(parts[0].start, parts[-1].end, Table.concat(tables), sum(weights), max(busiest))


def _cut(piece: Piece, spans: list[tuple[int, int]], left_out: Array | None = None) -> Iterator[RangePart]:
    """The spans must hold all of the piece's messages."""
    part = np.searchsorted([end for _, end in spans], piece.table.ts, "right").astype(np.min_scalar_type(len(spans)))
    if left_out is not None:
        part[left_out] = len(spans)
    order = np.argsort(part, kind="stable")
    cuts = np.searchsorted(part[order], np.arange(len(spans) + 1)).tolist()
    for (start, end), (first, last) in zip(spans, pairwise(cuts), strict=True):
        weights = piece.weights[slice(*np.searchsorted(piece.quarters, [start // QUARTER_S, end // QUARTER_S]))]
        table = piece.table if len(spans) == 1 else piece.table.take(order[first:last])
        yield RangePart(start, end, table, int(weights.sum()), int(weights.max()))


def _spans(quarters: Array, messages: Array) -> Array:
    """The start and end of each part, from the quarter hours in use and their messages."""
    fewest, through = FEWEST_MESSAGES, np.cumsum(messages)
    while len(firsts := _first_quarters(through, fewest)) > MOST_PARTS:
        fewest += fewest // 4
    if not firsts:
        return np.zeros((0, 2), np.int64)
    lasts = np.array([*firsts[1:], len(quarters)]) - 1
    return np.stack([quarters[firsts] * QUARTER_S, (quarters[lasts] + 1) * QUARTER_S], 1)


def _first_quarters(through: Array, fewest: int) -> list[int]:
    """`through` is the messages up to each quarter hour's end. What is left over joins the last part."""
    firsts: list[int] = []
    first, before = 0, 0
    while len(firsts) <= MOST_PARTS and (last := int(np.searchsorted(through, before + fewest))) < len(through):
        firsts.append(first)
        first, before = last + 1, through[last]
    return firsts
