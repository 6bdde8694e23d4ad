"""A range of hours or more. Its wide bins show slow campaigns and blur quick ones, so each part is searched too.

One that is too large to hold is read three times: to search its parts, to search some people's messages in wide bins
(suspects.py), and to count the groups. How a range is treated goes only by its messages, and never by the machines.
"""

import dataclasses
import sys
from collections import deque
from collections.abc import Callable, Iterator, Set
from statistics import fmean
from typing import Protocol

from msgspec.structs import replace

from shoal.arrays import Array
from shoal.collectives.team import Team
from shoal.detector.ahead import Ahead
from shoal.detector.campaigns import SHOWN_REJECTIONS
from shoal.detector.detect import detect, index_of, search
from shoal.detector.findings import LONE_ROOMS, Findings, Group
from shoal.detector.index.tokens import Index
from shoal.detector.parts import MOST_PARTS, Piece, parts_as_read, parts_of_whole
from shoal.detector.recount import Acts, Recount
from shoal.detector.stitch import stitched
from shoal.detector.suspects import SuspectNotes
from shoal.identity.counted_facts import CountedFacts
from shoal.records.caps import QUARTER_S
from shoal.records.question import Question
from shoal.records.table import Table

LONGEST_WHOLE_S = 2 * QUARTER_S
"""Up to here, the range's own bins are as fine as a quarter hour's."""
MOST_WHOLE, WHOLE_QUARTERS = 1 << 20, 2
"""One search takes so many messages, which fit in the smallest node, or else so many of its busiest quarter hours."""
SAMPLED_ONE_IN = 16
"""At least this share of the messages is searched in wide bins. A longer range has several such searches."""


class RangeMessages(Protocol):
    """One seat's counted messages. Reading is a collective operation, in which every seat gets as many tables.

    Those come in order of time, and no quarter hour is in two.
    """

    def read(self) -> Iterator[Table]: ...

    def read_people(self, people: Set[str], start: int, end: int) -> Iterator[Table]:
        """Of some of this seat's people, in a stretch that `read` has given."""


class _HeldMessages:
    def __init__(self, table: Table) -> None:
        self._table = table

    def read(self) -> Iterator[Table]:
        yield self._table

    def read_people(self, people: Set[str], start: int, end: int) -> Iterator[Table]:
        table = self._table
        yield table.take(table.is_of(people) & (table.ts >= start) & (table.ts < end))


def detect_in_range(
    table: Table,
    question: Question,
    team: Team,
    members: set[str] | None = None,
    facts: CountedFacts | None = None,
    lone_rooms: int = LONE_ROOMS,
    ahead: Ahead | None = None,
) -> Findings | None:
    """As `detect`. A longer range has no surges, and its fit is that of the search in wide bins."""
    if question.end - question.start <= LONGEST_WHOLE_S:
        return detect(table, question, team, members, facts, lone_rooms, ahead)
    found = set[str]() if members is None else members
    return detect_as_read(_HeldMessages(table), question, team, lambda theirs: found.update(theirs.names))


def detect_as_read(
    messages: RangeMessages,
    question: Question,
    team: Team,
    on_members: Callable[[Table], None],
    moments_in_parts: bool = True,
) -> Findings | None:
    """The same for a range of over `LONGEST_WHOLE_S`. `on_members` is given each message of a group's member once.

    Without `moments_in_parts`, groups that share only their timing are sought only in wide bins.
    """
    searches = _Searches(question, team, moments_in_parts)
    pieces = (Piece.of(table, team) for table in messages.read())
    held, weight, busiest, is_large = deque[Piece](), 0, 0, False
    while not is_large and (piece := next(pieces, None)):
        held.append(piece)
        for its_weight in piece.weights.tolist():
            weight, busiest = weight + its_weight, max(busiest, its_weight)
            is_large |= weight > _most_searched(busiest)
    if is_large:
        searches.of_large(_in_turn(held, pieces), messages)
        return searches.findings(messages.read(), on_members)
    whole = Piece.joined(list(_in_turn(held, pieces)))
    searches.of_whole(whole)
    return searches.findings(iter([whole.table]), on_members, whole.table)


def _most_searched(busiest: int) -> int:
    return max(MOST_WHOLE, WHOLE_QUARTERS * busiest)


def _in_turn(held: deque[Piece], rest: Iterator[Piece]) -> Iterator[Piece]:
    """It lets go of each as it is taken."""
    while held:
        yield held.popleft()
    yield from rest


class _Finds:
    """Each search's findings, on the root, and for each of their groups in turn, its number among the acts."""

    def __init__(self) -> None:
        self.findings, self.numbers = list[Findings](), list[int]()


class _Searches:
    def __init__(self, question: Question, team: Team, moments_in_parts: bool) -> None:
        self._question, self._team, self._moments_in_parts = question, team, moments_in_parts
        self._wide, self._parts, self._acts = _Finds(), _Finds(), list[Acts]()
        self._edges = list[int]()

    def of_whole(self, whole: Piece) -> None:
        """Its parts lack the quotations, since a quarter hour may not show that their senders are regulars."""
        quotations = self._search(whole.table, self._question, self._wide)[1]
        for part in parts_of_whole(whole, quotations):
            self._search_part(part.table, part.start, part.end)

    def of_large(self, pieces: Iterator[Piece], messages: RangeMessages) -> None:
        parts, start = parts_as_read(pieces, MOST_WHOLE // MOST_PARTS), self._question.start
        while True:
            suspects, weight, busiest = SuspectNotes(), 0, 0
            while weight < SAMPLED_ONE_IN * _most_searched(busiest) and (part := next(parts, None)):
                index = self._search_part(part.table, part.start, part.end)
                with self._team.phase("suspects", "counts"):
                    suspects.add(index)
                weight, busiest = weight + part.weight, max(busiest, part.busiest)
            stretch = replace(self._question, start=start, end=self._edges[-1])
            if stretch.end - start <= LONGEST_WHOLE_S:
                return
            with self._team.phase("suspects", "counts"):
                people = suspects.chosen(_most_searched(busiest), self._team)
            self._search(Table.concat(list(messages.read_people(people, start, stretch.end))), stretch, self._wide)
            start = stretch.end

    def _search_part(self, table: Table, start: int, end: int) -> Index:
        asked = Question(max(start, self._question.start), min(end, self._question.end))
        self._edges += asked.start, asked.end
        self._team.skipped["timing"] += not self._moments_in_parts
        return self._search(table, asked, self._parts)[0]

    def _search(self, table: Table, question: Question, finds: _Finds) -> tuple[Index, Array]:
        index = index_of(table, question, self._team)
        index = dataclasses.replace(index, seeks_moments=finds is self._wide or self._moments_in_parts)
        findings, numbers, acts, quotations, _ = search(index, question, self._team, None)
        if findings:
            rejected = findings.rejected if finds is self._wide else []
            finds.findings.append(Findings(list(map(_sharing_names, findings.groups)), findings.fit, rejected))
        finds.numbers += [len(self._acts) + number for number in numbers]
        self._acts += Acts.of_each(table, acts)
        return index, quotations

    def findings(
        self, tables: Iterator[Table], on_members: Callable[[Table], None], whole: Table | None = None
    ) -> Findings | None:
        """`tables` are all of the seat's messages again. If they are held `whole`, reasons are counted from them."""
        wide, numbers, question = self._wide.findings, self._wide.numbers + self._parts.numbers, self._question
        slow = [group for each in wide for group in each.groups]
        in_parts = [each.groups for each in self._parts.findings]
        campaigns = [(group, [at]) for at, group in enumerate(slow)]
        if self._edges:
            campaigns = stitched(slow, in_parts)
        start, *_, end = self._edges or (question.start, question.end)
        with self._team.phase("describe", "evidence"):
            recount = Recount([(g, [numbers[at] for at in its]) for g, its in campaigns], self._acts, self._team)
        for table in tables if recount else ():
            with self._team.phase("describe", "evidence"):
                on_members(recount.add(table))
        with self._team.phase("describe", "evidence"):
            groups = recount.groups(start, end) if self._edges else slow
            if whole is not None and self._edges and recount:
                reasons = recount.reasons(index_of(whole, question, self._team))
                groups = [replace(one, reasons=reasons.get(at, one.reasons)) for at, one in enumerate(groups)]
        if not self._team.is_root:
            return None
        rejected = [one for each in wide for one in each.rejected]
        if len(wide) > 1:
            rejected = sorted(rejected, key=lambda one: -one.probability)[: 2 * SHOWN_REJECTIONS]
        return Findings(groups, fmean(each.fit for each in wide), rejected)


def _sharing_names(group: Group) -> Group:
    """A lasting crew is found in every part."""
    return replace(group, members=list(map(sys.intern, group.members)))
