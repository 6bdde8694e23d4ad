"""The detector. Every seat runs it on its own people, and the groups do not depend on how people are split."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.collectives.passenger import Passenger
from shoal.collectives.team import Team
from shoal.detector.ahead import Ahead
from shoal.detector.campaigns import Candidates, worth_showing
from shoal.detector.cohorts.describe import surges_of
from shoal.detector.cohorts.search import Cohorts, cohorts
from shoal.detector.confirm.verdict import Found
from shoal.detector.conversations import conversations
from shoal.detector.describe import describe
from shoal.detector.findings import LONE_ROOMS, Findings
from shoal.detector.floods import MOST_SEARCHES, beside, searched_once
from shoal.detector.index.tokens import Index
from shoal.detector.lone import lone_accounts
from shoal.identity.counted_facts import CountedFacts
from shoal.records.question import Question
from shoal.records.table import Table


class Searched(NamedTuple):
    """`acts` has this seat's rows of the table for each find. On the root, `finds` says which find each group is.

    `quotations` are the rows that quote a raid while it goes on, and `taken` has the sender of each campaign's acts.
    """

    findings: Findings | None
    finds: list[int]
    acts: list[Array]
    quotations: Array
    taken: Array


def prepare(table: Table, question: Question, ahead: Ahead) -> None:
    """Sorts the seat's messages so far, which leaves less for `detect` to do. It needs no team."""
    ahead.advance(table, question)


def detect(
    table: Table,
    question: Question,
    team: Team,
    members: set[str] | None = None,
    facts: CountedFacts | None = None,
    lone_rooms: int = LONE_ROOMS,
    ahead: Ahead | None = None,
) -> Findings | None:
    """A collective operation. None except on the root. Each seat adds its own people in any finding to `members`."""
    index, members = index_of(table, question, team, ahead), set() if members is None else members
    facts = facts or CountedFacts.of_table(table)
    (findings, *_, taken), found = _search_with_facts(index, facts, question, team, members)
    with team.phase("describe", "evidence"):
        lone, lone_rooms = lone_accounts(index, facts.of_messages, lone_rooms, team, members)
        surges = surges_of(found, taken, team, members) if found else []
    return Findings(findings.groups, findings.fit, findings.rejected, surges + lone, lone_rooms) if findings else None


def index_of(table: Table, question: Question, team: Team, ahead: Ahead | None = None) -> Index:
    with team.phase("index", "counts"):
        return Index.of(table, question, team, ahead)


def _search_with_facts(
    index: Index, facts: CountedFacts, question: Question, team: Team, members: set[str] | None
) -> tuple[Searched, Cohorts | None]:
    """Both searches, in the rounds of one. The cohorts have yet to be described."""
    with team.phase("screen", "counts"):
        team.passenger = by_facts = Passenger(cohorts(index, facts, question))
    try:
        searched = search(index, question, team, members)
    finally:
        team.passenger = None
    with team.phase("confirm", "evidence"):
        return searched, by_facts.answer(team)


def search(index: Index, question: Question, team: Team, members: set[str] | None) -> Searched:
    if not len(index.bins):
        return Searched(Findings([], 0.0) if team.is_root else None, [], [], index.row[:0], index.user[:0])
    found, rejected, fit, quotations = _candidates(index, question, team, MOST_SEARCHES)
    if members is not None:
        members.update(index.table.names[user] for one in found for user in set(index.user[one.acts].tolist()))
    with team.phase("describe", "evidence"):
        described = describe(index, found, rejected, team)
    acts = [index.row[one.acts] for one in found]
    in_campaigns = (one.acts for one in found if one.verdict.pattern != "conversation")
    taken = index.user[np.concatenate([index.row[:0], *in_campaigns])]
    if described is None:
        return Searched(None, [], acts, index.row[quotations], taken)
    findings = Findings(list(described[0].values()), fit, described[1])
    return Searched(findings, list(described[0]), acts, index.row[quotations], taken)


def _candidates(index: Index, question: Question, team: Team, searches: int) -> Candidates:
    """From at most so many searches."""
    (found, rejected, fit, quotations), floods = searched_once(index, question, team)
    if floods and searches > 1:
        every = _with_the_rest(index, floods, fit, question, team, searches - 1)
        return every._replace(quotations=np.append(quotations, every.quotations))
    team.skipped["floods"] += len(floods)
    if question.rooms is None:
        return Candidates(found, rejected, fit, quotations)
    subgroups, fit = conversations(index, question, team)
    return Candidates(found + subgroups, rejected, fit, quotations)


def _with_the_rest(
    index: Index, floods: list[Found], fit: float, question: Question, team: Team, searches: int
) -> Candidates:
    """The floods, and what a search finds without them. In a query for rooms, a crowd among them is a conversation."""
    messages = beside(index, floods)
    rest = index_of(index.table.take(index.row[messages]), question, team)
    found, rejected, _, quotations = (
        _candidates(rest, question, team, searches) if len(rest.bins) else Candidates([], [], fit)
    )
    every = floods + [replace(one, acts=np.sort(messages[rest.row[one.acts]])) for one in found + rejected]
    found, rejected = ([one for one in every if one.verdict.rejected == side] for side in (False, True))
    if question.rooms is not None:
        found += [Found(one.verdict.as_conversation(), one.parts, one.acts) for one in floods if one.verdict.rejected]
    shown = [rejected[at] for at in worth_showing([one.verdict for one in rejected])]
    return Candidates(found, shown, fit, messages[rest.row[quotations]])
