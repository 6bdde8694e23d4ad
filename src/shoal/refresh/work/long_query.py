"""One process's part in a query of several stretches. It holds one at a time, and keeps only sums of the others.

Every stretch goes by one table of clocks and by all of the range's aliases. So a message counts in just one of them,
and its person has the same name in each.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Set
from dataclasses import replace
from itertools import chain, count
from typing import Any

import msgspec
import numpy as np

from shoal.collectives.team import Team
from shoal.detector.index import loud
from shoal.detector.long_range import MOST_WHOLE, detect_as_read
from shoal.identity.measuring import ClockReadings, FirstWord
from shoal.identity.nearby import Nearby, WholeRange
from shoal.identity.people import Counted, counted, names_hash
from shoal.identity.seat_rows import SeatRows
from shoal.identity.spellings import Spellings
from shoal.identity.timeline import Spoken
from shoal.records.marks import mark_for
from shoal.records.question import Question
from shoal.records.table import Table
from shoal.refresh.progress import QueryProgress, QueryStep
from shoal.refresh.result import AliasGap, CoveredWindow, Result
from shoal.refresh.work.census import Census, slot_starts
from shoal.refresh.work.examine import Holdings, concluded, measuring, names_of
from shoal.refresh.work.hearing import RelayHearing, Relays
from shoal.refresh.work.plan import Job
from shoal.refresh.work.scope import Scope
from shoal.refresh.work.stretch_loader import QueryMemory, StretchLoader
from shoal.refresh.work.stretches import stretch_of
from shoal.runtime.network import RetryLater
from shoal.windows.seal.contents import ALL, Only
from shoal.windows.settings import Settings

LONGEST_FOR_MOMENTS_S = 3 * 3600
HELD_IN_A_SEARCH = 1.5  # times as many messages as in a stretch, since their copies and neighbours have been let go


class LongQuery:
    """The detector's `RangeMessages`. Making it is a collective operation. `runs_until` is as in `Holdings`."""

    def __init__(
        self, job: Job, stretches: list[Scope], loader: StretchLoader, settings: Settings, team: Team, runs_until: int
    ) -> None:
        self._question, self._stretches, self._loader = job.question, stretches, loader
        self._settings, self._team, scope = settings, team, job.scope
        self._only = ALL if job.question.rooms is None else Only(rooms=frozenset(job.question.rooms))
        self._around = scope.nearby(settings)
        self._whole = WholeRange.of(job.question, self._around)
        self._sums = _RangeSums(job.question, settings, team, runs_until)
        self._unread = list[set[tuple[int, int]]]()  # by each stretch, when it was first read
        self._messages = 0
        self._measure_clocks()
        if (clocks := self._around.clocks) != scope.clocks:  # a corrected message must be read where it now counts
            measured = msgspec.structs.replace(scope, clocks=clocks)
            self._stretches = [
                msgspec.structs.replace(
                    stretch_of(measured, each.start, each.end, job.links, settings), clocks=each.clocks
                )
                for each in stretches
            ]
        self._hear_contested_names()

    def result(self) -> Result | None:
        spellings, members = Spellings(), set[str]()

        def note(theirs: Table) -> None:
            members.update(theirs.names)
            spellings.add(theirs)

        # The search for moments takes as long in one room as in all, so it would be nine tenths of such a query.
        is_drill_down = self._only != ALL and sum(self._loader.survey.records.values()) > MOST_WHOLE
        seeks_moments = not is_drill_down or self._question.end - self._question.start <= LONGEST_FOR_MOMENTS_S
        findings = detect_as_read(self, self._question, self._team, note, seeks_moments)
        people, census = self._sums.total()
        result = concluded(
            findings,
            census,
            people,
            names_of(members, people, spellings),
            self._question,
            self._around,
            self._settings,
            self._team,
        )
        return self._sums.with_own_relays(result)

    def read(self) -> Iterator[Table]:
        step: QueryStep = "counting groups" if self._unread else "searching"
        return (self._table(number, step).compacted() for number in range(len(self._stretches)))

    def read_people(self, people: Set[str], start: int, end: int) -> Iterator[Table]:
        for number, stretch in enumerate(self._stretches):
            if stretch.start < end and start < stretch.end:
                table = self._table(number, "searching for slow groups")
                yield table.take(table.is_of(people) & (table.ts >= start) & (table.ts < end)).compacted()

    def _table(self, number: int, step: QueryStep) -> Table:
        """The stretch's counted messages. The first time, it is added to the sums."""
        holdings = self._loader.load(self._stretches[number], self._only, self._progress(step, number))
        question, is_first = self._question_of(number), number == len(self._unread)
        readings = ClockReadings(measuring(question, None, self._settings)) if is_first else None
        people = self._counted(holdings, question, number, readings, with_facts=is_first)
        missing = (each for each in holdings.windows if each.state == "missing")
        unread = {(each.lane, each.start) for each in missing} | {(gap.lane, gap.start) for gap in holdings.alias_gaps}
        if is_first:
            self._unread.append(unread)
            self._sums.add(people, holdings, question.end)
            self._messages += len(people.table)
            QueryMemory().hold(int(min(self._messages, MOST_WHOLE) / HELD_IN_A_SEARCH), 0)
        elif unread != self._unread[number]:
            raise RetryLater("a window was lost or came back while the range was being read")
        return people.table

    def _counted(
        self,
        holdings: Holdings,
        question: Question,
        number: int,
        readings: ClockReadings | None,
        with_facts: bool = False,
    ) -> Counted:
        nearby, life = self._nearby(holdings, number), self._settings.alias_life
        saved, presences = (holdings.tables, holdings.aliases), holdings.presences if with_facts else None
        return counted(*saved, question, life, self._team, nearby, readings, presences=presences)

    def _nearby(self, holdings: Holdings, number: int) -> Nearby:
        """The clocks of the ranges to either side of the whole may still be unmeasured."""
        is_inner = 0 < number < len(self._stretches) - 1
        is_measured = is_inner or not self._loader.survey.is_unmeasured(self._stretches[number], self._settings)
        own = holdings.nearby._replace(stamps=holdings.stamps, clocks=self._around.clocks)
        return own._replace(whole=self._whole, is_measured=is_measured)

    def _question_of(self, number: int) -> Question:
        return Question(self._stretches[number].start, self._stretches[number].end, self._question.rooms)

    def _progress(self, step: QueryStep, number: int) -> QueryProgress:
        return QueryProgress(step, number, len(self._stretches))

    def _measure_clocks(self) -> None:
        """Where the lead has not yet, and in every room."""
        for number, stretch in enumerate(self._stretches):
            if self._loader.survey.is_unmeasured(stretch, self._settings):
                holdings = self._loader.load(stretch, ALL, self._progress("measuring clocks", number))
                question, relays = Question(stretch.start, stretch.end), (each.relay for each in holdings.heard)
                readings = ClockReadings(measuring(question, 0, self._settings), relays)
                self._around = self._around._replace(clocks=self._counted(holdings, question, number, readings).clocks)

    def _hear_contested_names(self) -> None:
        """Who was who under a name that was freed and given at one instant goes by all that it said in the range."""
        team, whole, life = self._team, self._whole, self._settings.alias_life
        names = self._loader.contested_names(whole, self._around.clocks)
        speeches = list[tuple[str, float]]()
        for number, stretch in enumerate(self._stretches if names else ()):
            holdings = self._loader.load(stretch, Only(names), self._progress("resolving names", number))
            nearby, since = self._nearby(holdings, number), stretch.start if number else whole.since
            with team.phase("people", "aliases"):
                own = SeatRows(holdings.tables, holdings.aliases, self._question_of(number), life, team, nearby).spoken
            speeches += ((name, ts) for name, times in own.times.items() for ts in times if ts >= since)
        self._whole = whole._replace(spoken=Spoken.of(whole.since, speeches))


def _united(parts: list[list[Any]]) -> list[Any]:
    return sorted({*chain(*parts)})


class _RangeSums:
    """One seat's counts and coverage, from its stretches in order."""

    def __init__(self, question: Question, settings: Settings, team: Team, runs_until: int) -> None:
        self._question, self._team, self._runs_until = question, team, runs_until
        self._starts = slot_starts(question, settings)
        self._hearing, self._census = RelayHearing((), self._starts, team), list[Census]()
        self._numbers: dict[str, int] = defaultdict(count().__next__)
        self._loudness, self._marks = np.zeros((0, 3), np.int64), set[int]()
        self._other_names, self._held_since = defaultdict[str, set[str]](set), dict[str, float]()
        self._listed_to, self._later = -math.inf, dict[tuple[int, int], CoveredWindow]()
        self._gaps, self._word = set[AliasGap](), FirstWord()

    def add(self, people: Counted, holdings: Holdings, end: int) -> None:
        table, rooms = people.table, self._question.rooms
        own = [each for each in holdings.windows if self._listed_to <= each.start < end]
        unread = {(each.lane, each.start): each for each in holdings.windows if each.state == "missing"}
        later = {(each.lane, each.start): each for each in holdings.windows if each.start >= self._question.end}
        self._listed_to, self._later = end, later | self._later | unread
        self._gaps.update(holdings.alias_gaps)
        self._hearing.add(holdings.heard)

        census = Census.of(people, own, (), Relays({}), rooms or (), self._runs_until)
        census.fingerprint = (census.fingerprint - names_hash(people.held_since, people.other_names)) % 2**64
        contested = 0 if self._census else people.doubts.contested_names
        census.doubts = msgspec.structs.replace(
            people.doubts, aliases_without_relay=holdings.unnamed_aliases or 0, contested_names=contested
        )
        census.twinned = holdings.nearby.twinned  # a stretch's own may well count in another
        self._census.append(census)

        numbers = np.fromiter(map(self._numbers.__getitem__, table.names), np.intp, len(table.names))
        self._loudness = np.pad(self._loudness, ((0, len(self._numbers) - len(self._loudness)), (0, 0)))
        self._loudness[numbers] += loud.counts_in(table)
        for person, names in people.other_names.items():
            self._other_names[person].update(names)
        self._held_since |= people.held_since
        self._word, self._last = FirstWord.joined([self._word, people.word]), replace(people, table=Table.of([]))
        self._marks.update(table.relay_counts(np.arange(len(table)))[0].tolist() if rooms else ())

    def total(self) -> tuple[Counted, Census]:
        """Of the people, only their names and the clocks. A collective operation."""
        with self._team.phase("coverage", "counts"):
            marks = self._hearing.agree(sorted(self._marks), _united)
        self._marks.update(marks)
        other_names = {person: sorted(names) for person, names in self._other_names.items()}
        census = Census.merged(self._census)
        census.users, census.relays = len(self._numbers), self._hearing.relays
        census.capped = loud.capped_among(list(self._numbers), self._loudness)
        census.fingerprint = (census.fingerprint + names_hash(self._held_since, other_names)) % 2**64
        census.windows += (each for each in self._later.values() if each.start >= self._question.end)
        census.alias_gaps = [gap for gap in self._gaps if gap.start < self._starts[0]]
        unread = {(gap.lane, gap.start) for gap in self._gaps if gap.start >= self._starts[0]}
        unread.update(at for at, each in self._later.items() if each.state == "missing")
        if unread - {(each.lane, each.start) for each in census.windows if each.state == "missing"}:
            raise RetryLater("a window was lost or came back while the range was being read")
        return replace(self._last, other_names=other_names, held_since=self._held_since, word=self._word), census

    def with_own_relays(self, result: Result | None) -> Result | None:
        """Where only some rooms were read, a relay that has no message in them is not called unmeasured."""
        if result and self._question.rooms:
            result.coverage.unmeasured = [each for each in result.coverage.unmeasured if mark_for(each) in self._marks]
        return result
