"""The detector. Every seat runs it on its own people, and the groups do not depend on how people are split."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.collectives.team import Team
from shoal.detector.ahead import Ahead
from shoal.detector.campaigns import campaigns, judged, worth_showing
from shoal.detector.confirm.verdict import SHOWN_WORDS, Found
from shoal.detector.conversations import conversations
from shoal.detector.describe import describe
from shoal.detector.figures import Figures, figures_of
from shoal.detector.findings import Findings
from shoal.detector.floods import MOST_SEARCHES, beside, drowning
from shoal.detector.index.tokens import Index
from shoal.detector.judge.model import judge
from shoal.detector.screen.entries import count_ahead
from shoal.records.question import Question
from shoal.records.table import Table


class Searched(NamedTuple):
    """`acts` has this seat's rows of the table for each find. On the root, `finds` says which find each group is.

    `quotations` are the rows that quote a raid while it goes on.
    """

    findings: Findings | None
    finds: list[int]
    acts: list[Array]
    quotations: Array


class _Candidates(NamedTuple):
    """The groups, the rejections to show, the model's fit, and the messages that quote a raid."""

    found: list[Found]
    rejected: list[Found]
    fit: float
    quotations: Array = np.zeros(0, np.int64)


def prepare(table: Table, question: Question, team: Team, ahead: Ahead) -> None:
    """A collective operation on the range's messages so far, which leaves less for `detect` to do."""
    index = index_of(table, question, team, ahead)
    with team.phase("screen", "counts"):
        count_ahead(index, team)


def detect(
    table: Table, question: Question, team: Team, members: set[str] | None = None, ahead: Ahead | None = None
) -> Findings | None:
    """A collective operation. None except on the root. Each seat adds its own people in any group to `members`."""
    return search(index_of(table, question, team, ahead), question, team, members).findings


def index_of(table: Table, question: Question, team: Team, ahead: Ahead | None = None) -> Index:
    with team.phase("index", "counts"):
        return Index.of(table, question, team, ahead)


def search(index: Index, question: Question, team: Team, members: set[str] | None) -> Searched:
    if not len(index.bins):
        return Searched(Findings([], 0.0) if team.is_root else None, [], [], index.row[:0])
    found, rejected, fit, quotations = _candidates(index, question, team, MOST_SEARCHES)
    if members is not None:
        members.update(index.table.names[user] for one in found for user in set(index.user[one.acts].tolist()))
    with team.phase("describe", "evidence"):
        described = describe(index, found, rejected, team)
    acts = [index.row[one.acts] for one in found]
    if described is None:
        return Searched(None, [], acts, index.row[quotations])
    findings = Findings(list(described[0].values()), fit, described[1])
    return Searched(findings, list(described[0]), acts, index.row[quotations])


def _candidates(index: Index, question: Question, team: Team, searches: int) -> _Candidates:
    """From at most so many searches."""
    verdicts, matches, fit, added = judged(index, judge(), team)
    (found, rejected), quotations = campaigns(index, verdicts, matches, added, judge().threshold), added.quotations
    if searches > 1 and (floods := drowning(found + rejected)):
        every = _with_the_rest(index, _with_figures(index, floods, team), fit, question, team, searches - 1)
        return every._replace(quotations=np.append(quotations, every.quotations))
    found = _with_figures(index, found, team)
    if question.rooms is None:
        return _Candidates(found, rejected, fit, quotations)
    subgroups, fit = conversations(index, question, team)
    return _Candidates(found + subgroups, rejected, fit, quotations)


def _with_figures(index: Index, found: list[Found], team: Team) -> list[Found]:
    """The campaigns must come before any rejections."""
    with team.phase("describe", "evidence"):
        figures = figures_of(index, [one.acts for one in found if not one.verdict.rejected], team)

    def restated(one: Found, its: Figures) -> Found:
        words = np.append(np.setdiff1d(its.links, one.verdict.words), one.verdict.words)
        kept = np.sort(np.argsort(~np.isin(words, its.links), kind="stable")[:SHOWN_WORDS])
        return replace(one, verdict=one.verdict._replace(words=words[kept], rooms=its.rooms), reasons=its.reasons)

    return [restated(one, figures[at]) if at in figures else one for at, one in enumerate(found)]


def _with_the_rest(
    index: Index, floods: list[Found], fit: float, question: Question, team: Team, searches: int
) -> _Candidates:
    """The floods, and what a search finds without them. In a query for rooms, a crowd among them is a conversation."""
    messages = beside(index, floods)
    rest = index_of(index.table.take(index.row[messages]), question, team)
    found, rejected, _, quotations = (
        _candidates(rest, question, team, searches) if len(rest.bins) else _Candidates([], [], fit)
    )
    every = floods + [replace(one, acts=np.sort(messages[rest.row[one.acts]])) for one in found + rejected]
    found, rejected = ([one for one in every if one.verdict.rejected == side] for side in (False, True))
    if question.rooms is not None:
        found += [replace(one, verdict=one.verdict.as_conversation()) for one in floods if one.verdict.rejected]
    shown = [rejected[at] for at in worth_showing([one.verdict for one in rejected])]
    return _Candidates(found, shown, fit, messages[rest.row[quotations]])
