"""One seat's part in a long result: it finds or makes each hour's summary, and then searches them all with the team."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import partial
from itertools import chain, takewhile
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from shoal.detector.long.describe import as_people
from shoal.detector.long.search import LongFound, long_pass
from shoal.detector.long.sums import KeptSums
from shoal.identity.clocks import FOREVER, WrongClock
from shoal.identity.nearby import WholeRange
from shoal.records.record import Message, decode_message
from shoal.refresh.long import room
from shoal.refresh.long.concluding import long_result
from shoal.refresh.long.hour import CountedHour, hours_of
from shoal.refresh.long.loader import HourLoader
from shoal.refresh.long.naming import RangeNaming
from shoal.refresh.long.people import RangePeople
from shoal.refresh.long.reading import (
    AskHour,
    AskSeals,
    AskSource,
    AskSums,
    AskToKeep,
    AskToKeepSums,
    AskToPassOver,
    LongAsk,
)
from shoal.refresh.long.samples import at_true_times
from shoal.refresh.long.summaries import HOUR, MAKER
from shoal.refresh.long.survey import SealSurvey
from shoal.refresh.result import AliasGap, CoveredWindow, LongRun, Result
from shoal.refresh.work.examine import Holdings
from shoal.refresh.work.handover import Handover
from shoal.refresh.work.mail import SeatPost
from shoal.refresh.work.plan import Plan
from shoal.refresh.work.scope import Scope
from shoal.refresh.work.stretches import stretch_of
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.processes.child import Notes
from shoal.windows.calendar import Page
from shoal.windows.derived import DerivedName, key_of
from shoal.windows.erasures import Erased
from shoal.windows.seal.contents import Only, unpack
from shoal.windows.settings import Window

HOURS_AT_ONCE = 12  # that the seats agree to have; a round for each would be half of a large cluster's payloads


class _FoundLost(Exception):
    """Some seat has found that more windows cannot be read. All raise it at once."""


def sit_in_long_pass(
    plan: Plan, member: int, page: Page, erased: Erased, memory: int, notes: Notes
) -> Result | TooLarge | None:
    """None everywhere if the job's range has nothing new. The process may grow by `memory` bytes."""
    post = SeatPost(notes, member)
    seat = LongSeat(post.ask_node, Handover(post, member, plan, page.settings), plan, page, erased, memory)
    while True:
        try:
            return seat.result()
        except _FoundLost:
            continue  # hours that were kept may have records of those windows, and a window counts wholly or not at all
        except TooLarge as error:
            return error
        except MemoryError:
            return TooLarge("has too little free memory for a long result")


class LongSeat:
    def __init__(
        self, ask: Callable[[LongAsk], Any], team: Handover, plan: Plan, page: Page, erased: Erased, memory: int
    ) -> None:
        self._ask, self._team, self._plan, self._page, self._erased = ask, team, plan, page, erased
        self._job, self._settings = plan.job, page.settings
        self._lanes = [lane for lane, seat in enumerate(plan.lanes) if seat == team.seat]
        with team.phase("seal and read", "counts"):
            found = [ask(AskSeals(lane)) for lane in self._lanes]
            self._seals, self._lost = [seal for seals, _ in found for seal in seals], set[Window]()
            self._learn_lost(window for _, lost in found for window in lost)
        self._counted, self._room = set[int](), room.claim_memory(memory) // plan.job.caution

    def result(self) -> Result | None:
        job, team, settings = self._job, self._team, self._settings
        loader = HourLoader(self._ask, team, self._plan, settings, self._erased)
        self._stop_at(loader.alias_gaps)
        survey = SealSurvey(
            self._seals, {each for each in self._lost if each.lane in self._lanes}, job.scope, self._page
        )
        names, records = self._files_for(survey)
        inputs = key_of([*(name.key for name in names.values()), *map(str, sorted(self._lost))])
        if inputs == job.unless_inputs:
            return None
        hours = self._hours_that_fit(names, survey, loader)
        scope = self._scope_of(hours, is_shortened := len(hours) < len(names))
        people = self._people(hours, scope, names, survey, loader)
        found = self._search(people, scope, survey)
        covered = survey.coverage(scope, self._lanes)
        if result := long_result(found, hours, people, covered, scope, scope.nearby(settings), settings, team):
            elsewhere = {each.start: each.elsewhere for each in hours if each.elsewhere}
            result.inputs, result.long = (
                inputs,
                LongRun(len(names), len(self._counted), records, elsewhere, is_shortened),
            )
        return result

    def _people(
        self,
        hours: dict[Scope, CountedHour],
        scope: Scope,
        files: dict[Scope, DerivedName],
        survey: SealSurvey,
        loader: HourLoader,
    ) -> RangePeople:
        """It counts anew, and replaces, each of the hours whose people are not those of the whole range."""
        team, settings = self._team, self._settings

        def named(whole: WholeRange) -> RangeNaming:
            return RangeNaming(list(hours.values()), loader.names, whole, scope.clocks, settings.alias_life, team)

        look_back = replace(scope, end=scope.start + 1, elsewhere=())
        whole = loader.whole(scope, look_back, self._check)
        with team.phase("people", "aliases"):
            naming = named(whole)
            miscounted = [list(hours)[place] for place in naming.miscounted()]
        for hour in miscounted:
            if not (parts := self._parts_for(hour, sum(each.keys for each in hours.values()), survey)):
                raise TooLarge("has too little free memory to count an hour again")
            with team.phase("seal and read", "counts"):
                parts = team.agree(parts, max)
            hours[hour] = loader.counted(hour, parts, self._check, naming.whole)
            loader.let_go()
            self._ask(AskToKeep(files[hour], hours[hour].sections))
            self._counted.add(hour.start)
        with team.phase("people", "aliases"):
            return RangePeople(list(hours.values()), named(whole) if miscounted else naming, team)

    def _parts_for(self, hour: Scope, keys: int, survey: SealSurvey) -> int:
        return room.parts_for(survey.of_hour(hour).read, self._room - keys * room.BYTES_A_KEPT_KEY)

    def _search(self, people: RangePeople, scope: Scope, survey: SealSurvey) -> LongFound:
        last, file = self._ask(AskSums())
        read, kept = partial(self._said, people=people, survey=survey), last and KeptSums.decode(last.read([0])[0])
        found = long_pass(people.summaries, scope.start, scope.end, self._team, at_true_times(read, scope.clocks), kept)
        sums = file.add(np.frombuffer(found.kept.encode(), np.uint8))
        self._ask(AskToKeepSums(self._settings.slots(scope.start, scope.end), sums))
        return found

    def _hours_that_fit(
        self, names: dict[Scope, DerivedName], survey: SealSurvey, loader: HourLoader
    ) -> dict[Scope, CountedHour]:
        """The newest, for as long as every seat has the memory to count and search them. They are in order of time."""
        hours, left, keys = dict[Scope, CountedHour](), list(reversed(names)), 0
        while left and (
            found := self._kept_by_all([names[each] for each in left[:HOURS_AT_ONCE]], keys)
            or self._counted_anew(left[0], names[left[0]], keys, survey, loader)
        ):
            hours.update(zip(left, found, strict=False))
            left, keys = left[len(found) :], keys + sum(each.keys for each in found)
        loader.let_go()
        if names and not hours:
            raise TooLarge("or another node has too little free memory for even one hour of its lanes")
        return dict(reversed(hours.items()))

    def _scope_of(self, hours: Collection[Scope], is_shortened: bool) -> Scope:
        """The job's, less any first hours that did not fit, or that are empty and from before the cluster."""
        whole, founded = self._job.scope, FOREVER if is_shortened else self._page.first * self._settings.window_s
        first = min([founded, whole.end - 1, *(each.start for each in hours)])
        start = next(each.start for each in hours_of(whole.start, whole.end) if each.end > first)
        since = stretch_of(whole, start, whole.end, (), self._settings).since
        before = {span for hour in hours for span in hour.elsewhere if whole.since <= span[0] < since}
        return replace(whole, start=start, since=since, elsewhere=tuple(sorted(before.union(whole.elsewhere))))

    def _files_for(self, survey: SealSurvey) -> tuple[dict[Scope, DerivedName], int]:
        """The name of this seat's file for each hour that has any records, and the number of those."""
        job, settings, names = self._job, self._settings, dict[Scope, DerivedName]()
        spans = hours_of(job.question.start, job.question.end)
        hours = [stretch_of(job.scope, each.start, each.end, job.links, settings) for each in spans]
        with self._team.phase("seal and read", "counts"):
            sums = self._team.sum(np.array(list(map(survey.of_hour, hours)), np.int64))
        for hour, (records, mistimed, _, marks) in zip(hours, sums.tolist(), strict=True):
            if records or mistimed:
                slots = settings.slots(hour.start, hour.end)
                names[hour] = DerivedName(HOUR, self._team.seat, slots[0], slots[-1], self._key(hour, marks))
        return names, int(sums[:, 0].sum())

    def _key(self, hour: Scope, marks: int) -> str:
        """It stays the same as time passes, until something comes to bear on the hour in any lane."""
        settings = self._settings
        until = max(slots.stop for slots in hour.stretches(settings)) * settings.window_s
        oldest = int(settings.alias_life.oldest_at(hour.since))

        def as_then(clock: WrongClock) -> WrongClock:
            return replace(clock, since=max(clock.since, oldest), until=min(clock.holds_until, until), stands=False)

        clocks = [as_then(each) for each in hour.clocks if each.since < until and each.holds_until > oldest]
        read = (
            hour.start,
            hour.end,
            oldest,
            hour.since,
            until,
            hour.elsewhere,
            hour.awaits_until,
            hour.twinned * self._may_be_twinned(hour),
        )
        return key_of([msgspec.json.encode([MAKER, self._plan.lanes, read, clocks, marks]).decode()])

    def _may_be_twinned(self, hour: Scope) -> bool:
        """Whether it may have twins that take turns, or expired ones, which only a range's first hours have."""
        links = self._job.links
        reach_s = max((link.plain.most for link in links), default=0) + self._settings.longest_horizon_s
        takes_turns = any(link.in_turns and link.overlaps(hour.start, hour.end) for link in links)
        return takes_turns or hour.since <= self._job.scope.start + reach_s

    def _kept_by_all(self, names: list[DerivedName], keys: int) -> list[CountedHour]:
        """These hours, up to the first that some seat lacks, or cannot search beside the `keys` that it has."""
        own = list[CountedHour]()
        with self._team.phase("seal and read", "counts"):
            for hour in map(CountedHour.read, takewhile(bool, (self._ask(AskHour(name)) for name in names))):
                if not self._can_search(keys := keys + hour.keys):
                    break
                own.append(hour)
            return own[: self._alike_on_all(own)]

    def _alike_on_all(self, own: list[CountedHour]) -> int:
        """How many of the first of these every seat has, with the same people. A seat may have missed a recount."""

        def shared(lists: list[list[str]]) -> list[str]:
            return [same[0] for same in takewhile(lambda each: len(set(each)) == 1, zip(*lists, strict=False))]

        return len(self._team.agree([str(each.named_for) for each in own], shared))

    def _counted_anew(
        self, hour: Scope, name: DerivedName, keys: int, survey: SealSurvey, loader: HourLoader
    ) -> list[CountedHour]:
        """That hour, if some seat lacks it and all have room. All count it, since renamed people span lanes."""
        parts = self._parts_for(hour, keys, survey)
        with self._team.phase("seal and read", "counts"):
            kept = [CountedHour.read(sections)] if (sections := self._ask(AskHour(name))) else []
            lacks = not self._alike_on_all(kept)
            cannot, parts = self._team.agree(np.array([not parts, parts]), np.maximum.reduce).tolist()
        if cannot or not lacks:
            return []
        made = loader.counted(hour, parts, self._check)
        if [each.named_for for each in kept] != [made.named_for]:
            self._ask(AskToKeep(name, made.sections))
        self._counted.add(hour.start)
        return [made] if self._team.agree(self._can_search(keys + made.keys), all) else []

    def _can_search(self, keys: int) -> bool:
        return keys * room.BYTES_A_KEY <= self._room

    def _check(self, holdings: Holdings) -> None:
        self._stop_at([*holdings.alias_gaps, *(each for each in holdings.windows if each.state == "missing")])

    def _stop_at(self, unread: Sequence[AliasGap | CoveredWindow]) -> None:
        with self._team.phase("seal and read", "counts"):
            if self._learn_lost(Window(each.lane, self._settings.slot(each.start)) for each in unread):
                raise _FoundLost

    def _learn_lost(self, own: Iterable[Window]) -> bool:
        """Whether any seat has found some that were not known."""
        news = self._team.agree([tuple(each) for each in set(own) - self._lost], lambda parts: sorted({*chain(*parts)}))
        if news:
            self._lost.update(Window(*each) for each in news)
            self._ask(AskToPassOver(frozenset(self._lost)))
        return bool(news)

    def _said(self, wanted: list[tuple[str, int]], people: RangePeople, survey: SealSurvey) -> list[Message]:
        """What these people said in these seconds, from the seats that have their names' lanes."""
        team, settings, asking = self._team, self._settings, defaultdict[int, list[Any]](list)
        for person, second in wanted:
            for lane, some in settings.names_by_lane(people.names_of(person), settings.slot(second)).items():
                if lane < len(self._plan.lanes):
                    asking[self._plan.lanes[lane]].append((team.seat, lane, settings.slot(second), some))
        by_window, replies = defaultdict[tuple[int, Window], set[str]](set), defaultdict[int, list[bytes]](list)
        with team.phase("samples", "evidence"):
            for asker, lane, slot, some in team.exchange(asking):
                by_window[asker, Window(lane, slot)].update(some)
            for (asker, window), names in by_window.items():
                for stored in filter(None, (self._ask(AskSource(source)) for source in survey.sources(window))):
                    replies[asker] += unpack(stored, Only(frozenset(names))).messages
            return as_people(map(decode_message, team.exchange(replies)), wanted, people.names_of)
