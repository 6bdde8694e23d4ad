"""A range of hours or more. Its wide bins show slow campaigns and blur quick ones, so each part is searched too."""

from itertools import pairwise

import msgspec
import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import counts_of, merge_rows
from shoal.collectives.team import Team
from shoal.detector.detect import detect, index_of, search
from shoal.detector.findings import Findings
from shoal.detector.recount import recounted
from shoal.detector.stitch import stitched
from shoal.records.caps import QUARTER_S
from shoal.records.question import Question
from shoal.records.table import Table

LONGEST_WHOLE_S = 2 * QUARTER_S
"""Up to here, the range's own bins are as fine as a quarter hour's."""
FEWEST_MESSAGES = 500
"""Quiet quarter hours join the next until a part has this many, since less chat does not show what is ordinary."""
MOST_PARTS = 200
"""Each part takes a refresh's round trips. Two days fit; beyond that, parts grow."""


def detect_in_range(table: Table, question: Question, team: Team, members: set[str] | None = None) -> Findings | None:
    """As `detect`. The fit is that of the whole range."""
    if question.end - question.start <= LONGEST_WHOLE_S:
        return detect(table, question, team, members)
    index = index_of(table, question, team)
    whole, finds, acts = search(index, question, team, members)
    with team.phase("index", "counts"):
        quarters, messages = counts_of((table.ts // QUARTER_S).astype(np.int64))
        own = quarters, messages, quarters[:, None][:, :0]
        spans = team.combine(own, merge_rows, lambda all_seats: _spans(all_seats[0], all_seats[1]))
    spans = spans.clip(question.start, question.end).tolist()
    if not spans:
        return whole
    order = np.argsort(table.ts)
    cuts = np.searchsorted(table.ts[order], [*(start for start, _ in spans), question.end])
    parts = []
    for (start, end), (first, last) in zip(spans, pairwise(cuts), strict=True):
        rows, asked = order[first:last], msgspec.structs.replace(question, start=start, end=end, rooms=None)
        part = search(index_of(table.take(rows), asked, team), asked, team, members)
        parts.append(part.findings.groups if part.findings else [])
        finds += [len(acts) + at for at in part.finds]
        acts += [rows[each] for each in part.acts]
    campaigns = [(group, [finds[at] for at in its]) for group, its in stitched(whole.groups if whole else [], parts)]
    with team.phase("describe", "evidence"):
        groups = recounted(index, campaigns, acts, spans[0][0], spans[-1][1], team)
    return whole and msgspec.structs.replace(whole, groups=groups)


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
