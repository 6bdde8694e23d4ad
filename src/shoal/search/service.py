"""Leads a search on the node that was asked: it plans it, has the lanes search, and puts the answer together."""

import asyncio
import math
import secrets
from collections import Counter
from collections.abc import Mapping, Set
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from shoal.arrays.runs import blocks, distinct
from shoal.casework.service import Casework
from shoal.casework.survey import Survey
from shoal.detector.long_range import LONGEST_WHOLE_S
from shoal.identity.clock_table import changes, is_capped
from shoal.identity.names import as_shown
from shoal.identity.twins import are_capped
from shoal.records.phrases import Phrase
from shoal.records.reported import reported
from shoal.records.table import Columns
from shoal.refresh.lead import schedule
from shoal.refresh.queries import NotRetained, waiting_spans
from shoal.refresh.service import Refresher
from shoal.refresh.work.scope import Scope, look_ahead, look_back_retained
from shoal.refresh.work.stretches import STRETCH_RECORDS, stretch_of
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import spawn
from shoal.search.answers import FoundMessage, MessageTimeline, SearchCoverage, SearchResult
from shoal.search.clocks import SearchClocks, Span, parts_to_measure
from shoal.search.counting import RangeNames, TallyAsked, tally_of
from shoal.search.coverage import Covered, runs_of
from shoal.search.lane_search import USUAL_RECORD_BYTES, SearchPlan
from shoal.search.people import SearchedPeople
from shoal.search.scanning import Sought
from shoal.search.searchers import LanesSearched, Searchers
from shoal.search.tally import MatchTally, NameInUse, PageEntry, PagePlace, busiest
from shoal.windows.calendar import Page
from shoal.windows.keeper import Keeper
from shoal.windows.segments.terms import Numbers

SEARCH_LEVEL = 5  # a node of release 0.4.0 does not know the calls
USUAL_PAGE, LONGEST_PAGE = 100, 1000
SPARE = 8  # lanes give twice a page and so many more, since some may turn out to be copies of others
FULL_PAGE_CHARACTERS, MOST_CHARACTERS = memory_limit() >> 10, memory_limit() >> 6  # of text on one side
MOST_SMALL_WINDOWS = 1000
REFRESH_WAIT_S = 3.0
SHOWN_BUSIEST, MOST_RESOLVED = 20, 500
BINS_S = 1, 5, 15, 30, 60, 300, 900, 3600, 21_600, 86_400  # each divides the next
MOST_BINS, SHOWN_BINS = 3000, 150


class SearchAsked(NamedTuple):
    """Without a `start` or an `end`, the range reaches as far as sealed messages are retained.

    It wants so many messages `older` than the place `before`, and so many `newer` from the place `since` on.
    People have the names of the range's end, or with `names_as_now`, its messages have those that open their accounts.
    """

    phrases: tuple[Phrase, ...] = ()
    room: str | None = None
    people: Set[str] = frozenset()
    start: float | None = None
    end: float | None = None
    allow_missing: bool = False
    older: int = USUAL_PAGE
    before: PagePlace = PagePlace(math.inf)
    newer: int = 1
    since: PagePlace = PagePlace(-math.inf)
    names_as_now: bool = False
    is_paged: bool = False  # so a side may end early


class SearchOutcome(NamedTuple):
    """`older` and `newer` have the nearest first. `names` are those of the `users`, who are the people asked for."""

    start: float
    end: float
    coverage: SearchCoverage
    tally: MatchTally
    timeline: MessageTimeline
    people: dict[str, int]
    older: list[FoundMessage]
    newer: list[FoundMessage]
    users: list[str]
    names: list[str]

    @property
    def total(self) -> int:
        return sum(self.timeline.counts)


class MessageSearch:
    def __init__(self, keeper: Keeper, refresher: Refresher, casework: Casework) -> None:
        self._calendar, self._refresher, self._casework = keeper.calendar, refresher, casework
        self._searchers = Searchers(keeper, refresher)
        self._clocks = SearchClocks(refresher.queries)
        self._awaited = -1, 0.0  # the last closed slot, and until when searches wait for its refresh
        self.handlers = self._searchers.handlers
        casework.also_forget.append(self._searchers.forget)

    async def result(self, asked: SearchAsked, user: str | None) -> SearchResult:
        asked = asked._replace(is_paged=True)
        found = await (self.find(asked) if user is None else self.find_by(user, asked))
        page = found.tally.before
        has_more = page.edge is not None or len(page.entries) > asked.older
        return SearchResult(
            start=found.start,
            end=found.end,
            coverage=found.coverage,
            total=found.total,
            messages=found.older,
            next=page.entries[: asked.older][-1].place.cursor if has_more else None,
            first=found.newer[0] if found.newer else None,
            timeline=found.timeline,
            people=busiest(found.people, SHOWN_BUSIEST),
            rooms=busiest(found.tally.rooms, SHOWN_BUSIEST),
            busiest_capped=found.tally.is_capped,
            users=found.users,
        )

    async def find_by(self, user: str, asked: SearchAsked) -> SearchOutcome:
        """A name means the person whom results call so. If they have said nothing, it means all who have gone by it."""
        found = await self.find(asked := asked._replace(people={name := as_shown(user)}))
        anything = asked._replace(phrases=(), room=None)
        if found.total or (anything != asked and (await self.find(anything)).total) or found.coverage.windows:
            return found
        known = await self._casework.names.people_known_as(name)
        people = {label for each in known for label in each.labels if each.is_member(label, math.ceil(found.end))}
        if not people or not (theirs := await self.find(asked._replace(people=people))).total:
            return found
        return theirs._replace(users=sorted(theirs.people))

    async def retained(self) -> tuple[int, int]:
        """The time that can be searched. A new cluster's is empty."""
        page = await self._calendar.refresh()
        return page.readable_from * page.settings.window_s, page.closed_through

    async def find(self, asked: SearchAsked) -> SearchOutcome:
        """Raises NotSealed or NotRetained, as a query does.

        Without a `start` it begins again if messages expire meanwhile. One that is too slow to finish between two
        expiries leaves out what would expire during its next try.
        """
        margin_s, excused_s = 0, self._calendar.page.timing.every_s
        while True:
            first, last = await self.retained()
            end = max(last, (asked.start or first) + 1) if asked.end is None else asked.end
            try:
                return await self._find(
                    asked, min(first + margin_s, end - 1) if asked.start is None else asked.start, end
                )
            except NotRetained:
                if asked.start is not None or not (expired_s := (await self.retained())[0] - first):
                    raise
                margin_s, excused_s = 2 * max(expired_s - excused_s, 0), 0

    async def _find(self, asked: SearchAsked, start: float, end: float) -> SearchOutcome:
        queries, calendar = self._refresher.queries, self._calendar
        await self._let_refresh_go_first()
        plan, waiting = await self._planned(asked, start, end)
        found, people, names, parts = await self._with_full_pages(plan, asked, waiting)
        if measured := await self._with_clocks(plan, found, parts, not (waiting or found.unmeasured.quarters)):
            plan = measured
            found, people, names, _ = await self._with_full_pages(plan, asked, None)

        tally = _with_few_to_resolve(found.tally)
        sides = tally.before.entries[: asked.older], tally.after.entries[: asked.newer]
        who = await people.behind([*(each for each, _ in tally.speakers), *(e.speaker for it in sides for e in it)])
        counts = Counter[str]()
        for speaker, count in tally.speakers:
            counts[who[speaker]] += count
        if asked.names_as_now:
            sides = _timed(sides[0]), _timed(sides[1])
            who = await people.behind((e.speaker for it in sides for e in it), _all_retained(plan.scope, calendar.page))
        await queries.confirm(scope := plan.scope, 0)
        if calendar.page.erasure_step != plan.erasure_step:
            raise RetryLater("somebody was erased during the search")
        span, kept_from = (scope.start, scope.end), calendar.page.floor * calendar.settings.window_s
        coverage = found.covered.shown(
            plan.runs,
            replace(scope, measured_to=min([scope.measured_to, *(since for since, _ in waiting)])),
            calendar,
            aliases_unread=people.are_unread,
            clocks_capped=is_capped(scope.clocks, *span) or are_capped(plan.links, *span, kept_from),
            copies_capped=False,
        )
        older, newer = ([_shown(each, who[each.speaker], asked.names_as_now) for each in side] for side in sides)
        summary = tally, _timeline(tally.bins, plan.asked.bin_s, scope.start), counts
        return SearchOutcome(start, end, coverage, *summary, older, newer, sorted(asked.people), sorted(names))

    async def _let_refresh_go_first(self) -> None:
        """Planning has every lane seek the twins of the newest windows, which would hold up a refresh that is due."""
        page, archive, now = self._calendar.page, self._refresher.archive, asyncio.get_running_loop().time
        if self._awaited[0] != page.closed:
            self._awaited = page.closed, now() + REFRESH_WAIT_S
        until = self._awaited[1]
        while now() < until and schedule.due(archive.head.done, page):
            await archive.changed.after(archive.changed.count, until - now())

    async def _planned(self, asked: SearchAsked, start: float, end: float) -> tuple[SearchPlan, list[Span]]:
        """With the ranges that wait for a reissue, which may yet find wrong clocks in them."""
        archive, calendar = self._refresher.archive, self._calendar
        before = archive.head  # the scope's own is no older than this, and no newer than the next
        scope, links = await self._refresher.queries.scope_with_links(
            math.floor(start), math.ceil(end), asked.allow_missing
        )
        around = scope.since, look_ahead(scope.end, scope.read_through, calendar.settings)
        waiting = [span for head in (before, archive.head) for span in waiting_spans(head, *around, calendar.settings)]
        pages, bin_s = (2 * asked.older + SPARE, 2 * asked.newer + SPARE), _bin_for(end - start, MOST_BINS)
        is_measured = scope.measured_to >= around[1]  # unless the lanes have late records
        wanted = TallyAsked(start, end, asked.phrases, bin_s, pages, asked.before, asked.since, None, is_measured)
        known = runs_of(scope, calendar.page), calendar.page.erasure_step, Sought(asked.phrases, asked.room), wanted
        if scope.measured_to or not before.has_clocks:
            return SearchPlan(0, scope, links, *known), []
        return SearchPlan(0, replace(scope, measured_to=before.reviewed), links, *known), waiting

    async def _to_measure(self, plan: SearchPlan, found: LanesSearched, waiting: list[Span]) -> list[Span]:
        """The parts of the range whose clocks no refresh has measured, unless that could not change what was found."""
        scope, settings = plan.scope, self._calendar.settings
        parts = parts_to_measure(scope, [*waiting, *found.unmeasured.spans])
        reach_s = 2 * settings.longest_horizon_s + max((each.most for each in plan.links), default=0)
        timed_to = max([found.tally.timed_to, *(each.ts for each in plan.aliases or ())])  # they say whose a name is
        if not (parts := [each for each in parts if each[0] < timed_to + reach_s]):
            return []
        parts = [(scope.start, scope.end)] if _is_small(scope, found.covered) else parts
        stretches = (stretch_of(scope, *each, plan.links, settings).nearby(settings) for each in parts)
        spans = [span for each in stretches for span in each.spans]
        may_mend = any(each.since < end and start < each.holds_until for each in scope.clocks for start, end in spans)
        is_needed = may_mend or found.covered.missing or await self._searchers.may_be_disputed(plan, found, spans)
        return parts if is_needed else []

    async def _with_clocks(
        self, plan: SearchPlan, found: LanesSearched, parts: list[Span], is_measured: bool
    ) -> SearchPlan | None:
        """A plan with the clocks of these parts, or None if they change nothing that was found."""
        scope, settings, tally = plan.scope, self._calendar.settings, found.tally
        clocks = await self._clocks.measured(scope, plan.links, parts, found.unmeasured.inputs, settings)
        if changes(scope.clocks, clocks) or (tally.has_texts_beyond and is_measured != plan.asked.is_measured):
            asked = replace(plan.asked, is_measured=is_measured)
            return replace(plan, scope=replace(scope, clocks=clocks), asked=asked)
        return None

    async def _with_full_pages(
        self, plan: SearchPlan, asked: SearchAsked, waiting: list[Span] | None
    ) -> tuple[LanesSearched, SearchedPeople, set[str], list[Span]]:
        """Also what resolves names, the names of the people who were asked for, and the parts `_to_measure`.

        There are none of those if `waiting` is None.
        """
        head, names = replace(self._refresher.archive.head, clocks=plan.scope.clocks), set[str]()
        survey = Survey(self._calendar, self._casework.excerpts, head, both_ways=bool(asked.people))
        people = SearchedPeople(survey, plan.scope, self._calendar.settings, asked.allow_missing)
        if asked.people:
            plan, names = await _for_people(plan, frozenset(asked.people), people)
        while True:
            plan = replace(plan, id=secrets.randbits(63))
            try:
                found = await self._counted(plan, people, asked.allow_missing)
                parts = [] if waiting is None else await self._to_measure(plan, found, waiting)
            finally:
                spawn(self._searchers.end(plan))
            before, after = found.tally.before, found.tally.after
            enough = FULL_PAGE_CHARACTERS if asked.is_paged else MOST_CHARACTERS
            if not (before.lacks(asked.older + 1, enough) or after.lacks(asked.newer, enough)):
                break
            older, newer = plan.asked.pages
            plan = replace(plan, asked=replace(plan.asked, pages=(4 * older, 4 * newer)))
        if not asked.is_paged and (before.lacks(asked.older) or after.lacks(asked.newer)):
            raise TooLarge(f"these messages have over {MOST_CHARACTERS:,} characters, so ask for fewer")
        return found, people, names, parts

    async def _counted(self, plan: SearchPlan, people: SearchedPeople, allow_missing: bool) -> LanesSearched:
        """The lanes' sum, with the messages that they may share taken out and counted again here."""
        searchers, steps = self._searchers, self._searchers.steps()
        found = await searchers.search(plan)
        shared = await searchers.shared_keys(plan, found)
        if found.covered.missing and not allow_missing:
            await self._refresher.queries.confirm(plan.scope, len(found.covered.missing))
        for keys in filter(len, (distinct(shared[block]) for block in blocks(shared, 0))):
            answers = await searchers.records_under(plan, found, keys)
            blob = b"".join(records for records, _ in answers)
            names = await people.including(set((await asyncio.to_thread(Columns.of, blob)).names))
            work = partial(_recounted, found.tally, [tally for _, tally in answers], keys, blob, plan, names)
            found.tally = await steps.run_in_turn(work, len(blob) // USUAL_RECORD_BYTES)
        return found


def _all_retained(scope: Scope, page: Page) -> Scope:
    start, end = page.readable_from * page.settings.window_s, scope.read_through
    return replace(scope, start=start, end=end, since=look_back_retained(start, end, page))


def _timed(entries: list[PageEntry]) -> list[PageEntry]:
    """A name that had no alias by the range's end may have got one since."""
    return [
        e if e.speaker.spell else replace(e, speaker=NameInUse(e.speaker.name, "own", e.message.ts)) for e in entries
    ]


def _is_small(scope: Scope, covered: Covered) -> bool:
    """A query measures a small range whole, and a large one only where it must. So does a search."""
    records, windows = sum(each.records for each in covered.sums), sum(each.filled for each in covered.sums)
    return scope.end - scope.start <= LONGEST_WHOLE_S or (records <= STRETCH_RECORDS and windows <= MOST_SMALL_WINDOWS)


async def _for_people(plan: SearchPlan, wanted: frozenset[str], people: SearchedPeople) -> tuple[SearchPlan, set[str]]:
    """The plan for just their messages, and their names."""
    names, wider = await people.names_of(wanted)
    aliases = list(map(reported, (await people.including(wider)).table.aliases))
    sought, asked = replace(plan.sought, names=frozenset(wider)), replace(plan.asked, people=wanted)
    return replace(plan, sought=sought, asked=asked, aliases=aliases, speeches=people.speeches), names


def _recounted(
    whole: MatchTally, wrong: list[MatchTally], keys: Numbers, blob: bytes, plan: SearchPlan, names: RangeNames
) -> MatchTally:
    gone = set(keys.tolist())
    rest = replace(whole, before=whole.before.without(gone), after=whole.after.without(gone))
    right = tally_of(blob, plan.asked, plan.scope, names)
    return MatchTally.merged([rest, *(each.negated() for each in wrong), right], plan.asked.pages)


def _with_few_to_resolve(tally: MatchTally) -> MatchTally:
    """Each name with an alias costs calls to other lanes."""
    aliased = sorted((each for each in tally.speakers if each[0].spell), key=lambda each: -each[1])
    if len(aliased) <= MOST_RESOLVED:
        return tally
    plain = (each for each in tally.speakers if not each[0].spell)
    return replace(tally, speakers=[*plain, *aliased[:MOST_RESOLVED]], is_capped=True)


def _shown(entry: PageEntry, person: str, with_name: bool) -> FoundMessage:
    each, name = entry.message, entry.speaker.name
    return FoundMessage(
        person, each.id, each.ts, each.room, each.text, each.nick, name if with_name and name != person else ""
    )


def _bin_for(span_s: float, most_bins: int) -> int:
    return next((bin_s for bin_s in BINS_S if span_s <= bin_s * most_bins), BINS_S[-1])


def _timeline(bins: Mapping[int, int], counted_s: int, start: int) -> MessageTimeline:
    """The lanes count in narrow bins, since the matches may span only a little of the range."""
    if not bins:
        return MessageTimeline(start, counted_s, [])
    bin_s = max(counted_s, _bin_for(max(bins) - min(bins), SHOWN_BINS))
    first = min(bins) // bin_s
    counts = np.bincount([each // bin_s - first for each in bins], list(bins.values()))
    return MessageTimeline(first * bin_s, bin_s, counts.astype(int).tolist())
