"""The detector. Every seat runs it on its own people, and the groups do not depend on how people are split."""

from typing import NamedTuple

from shoal.arrays import Array
from shoal.collectives.team import Team
from shoal.detector.campaigns import campaigns, judged
from shoal.detector.conversations import conversations
from shoal.detector.describe import describe
from shoal.detector.findings import Findings
from shoal.detector.index.tokens import Index
from shoal.detector.judge.model import judge
from shoal.records.question import Question
from shoal.records.table import Table


class Searched(NamedTuple):
    """`acts` has this seat's rows of the table for each find. On the root, `finds` says which find each group is."""

    findings: Findings | None
    finds: list[int]
    acts: list[Array]


def detect(table: Table, question: Question, team: Team, members: set[str] | None = None) -> Findings | None:
    """A collective operation. None except on the root. Each seat adds its own people in any group to `members`."""
    return search(index_of(table, question, team), question, team, members).findings


def index_of(table: Table, question: Question, team: Team) -> Index:
    with team.phase("index", "counts"):
        return Index.of(table, question, team)


def search(index: Index, question: Question, team: Team, members: set[str] | None) -> Searched:
    if not len(index.bins):
        return Searched(Findings([], 0.0) if team.is_root else None, [], [])
    verdicts, matches, fit = judged(index, judge(), team)
    found, rejected = campaigns(verdicts, matches, judge().threshold)
    if question.rooms is not None:
        subgroups, fit = conversations(index, team)
        found += subgroups
    if members is not None:
        members.update(index.table.names[user] for one in found for user in set(index.user[one.acts].tolist()))
    with team.phase("describe", "evidence"):
        described = describe(index, found, rejected, team)
    acts = [index.row[one.acts] for one in found]
    if described is None:
        return Searched(None, [], acts)
    return Searched(Findings(list(described[0].values()), fit, described[1]), list(described[0]), acts)
