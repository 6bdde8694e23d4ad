"""Leads a search on the node that was asked: it plans it, has the lanes search, and puts the answer together."""

import math
import secrets
from collections import Counter
from collections.abc import Mapping, Set
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import astuple, replace

from shoal.casework.names import Person
from shoal.casework.service import Casework
from shoal.casework.survey import Survey
from shoal.identity.clock_table import is_capped
from shoal.identity.twins import are_capped
from shoal.reading.objects import Sought
from shoal.reading.scan import USUAL_RECORD_BYTES
from shoal.reading.steps import COUNTED_RECORD
from shoal.reading.windows import Covered, runs_of
from shoal.records.phrases import Phrase
from shoal.records.reported import reported
from shoal.records.table import Columns
from shoal.refresh.queries import InRooms, NotRetained
from shoal.refresh.result import CoveredWindow
from shoal.refresh.service import Refresher
from shoal.refresh.work.scope import Scope, look_back_retained
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.duties import Duties
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import in_thread_if_large
from shoal.search.answers import FoundMessage, MessageTimeline, SearchCoverage, SearchedRuns, SearchResult
from shoal.search.counting import RangeNames, TallyAsked, tally_of
from shoal.search.indexing import RowIndex
from shoal.search.lane_search import SearchPlan
from shoal.search.people import SearchedPeople
from shoal.search.room_queries import RoomQueries
from shoal.search.searchers import LanesChanged, LanesSearched, Searchers
from shoal.search.tally import MatchTally, NameInUse, PageEntry, PagePlace, busiest
from shoal.windows.calendar import Page
from shoal.windows.keeper import Keeper

USUAL_PAGE, LONGEST_PAGE = 100, 1000
SPARE = 8  # a sum has twice a page and so many more, since some may turn out to be copies of others
FULL_PAGE_CHARACTERS, MOST_CHARACTERS = memory_limit() >> 10, memory_limit() >> 6  # of text on one side
SHOWN_BUSIEST, MOST_RESOLVED = 20, 500
BINS_S = 1, 5, 15, 30, 60, 300, 900, 3600, 21_600, 86_400  # each divides the next
MOST_BINS, SHOWN_BINS = 3000, 150


class SearchAsked(NamedTuple):
    """Without a `start` or an `end`, the range reaches as far as sealed messages are retained.

    It wants so many messages `older` than the place `before`, and so many `newer` from the place `since` on.
    People have the names of the range's end, or with `names_as_now`, its messages have those that open their accounts.
    One that `is_prompt` waits for no refresh, and may then say `clocks_capped`. So no decision may rest on it.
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
    rooms_alike: bool = False  # as in `Sought`
    tag: str | None = None
    is_prompt: bool = False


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
    other_holders: set[str]  # of the names by which the `users` were asked for

    @property
    def total(self) -> int:
        return sum(self.timeline.counts)


class MessageSearch:
    def __init__(self, keeper: Keeper, refresher: Refresher, casework: Casework) -> None:
        self._calendar, self._refresher, self._casework = keeper.calendar, refresher, casework
        self._scanner, self._snapshots = casework.scanner, casework.snapshots
        self._index = RowIndex(casework.scanner, refresher)
        self._searchers = Searchers(casework.scanner, self._index)
        rooms = RoomQueries(keeper.name, refresher, casework)
        refresher.queries.in_rooms = InRooms(casework.snapshots, rooms.answer)
        casework.also_forget += self._searchers.forget, rooms.forget

    def duties(self) -> Duties:
        return {"index the rows": self._index.run}

    async def result(self, asked: SearchAsked, user: str | None) -> SearchResult:
        asked = asked._replace(is_paged=True)
        found = await (self.find(asked) if user is None else self.find_by(user, asked))
        others = dict[str, int]()
        if found.other_holders:
            theirs = await self.find(asked._replace(people=found.other_holders, older=1))
            others = theirs.people
            found.coverage.clocks_capped |= theirs.coverage.clocks_capped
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
            other_holders=busiest({name: others[name] for name in others.keys() - found.users}, SHOWN_BUSIEST),
        )

    async def person_called(self, name: str, at: float | None, allow_missing: bool) -> Person:
        """Whom results call so now, or whom a range that ends `at` that time does."""
        try:
            return await self._casework.names.person_called(name, at)
        except RetryLater:
            if not allow_missing:
                raise
            return Person(name, name)

    async def find_by(self, user: str, asked: SearchAsked) -> SearchOutcome:
        """A name means the person whom results call so. If they have said nothing, it means all who have gone by it."""
        found = await self.find(asked := asked._replace(people={name := self._calendar.settings.as_shown(user)}))
        anything = asked._replace(phrases=(), room=None, tag=None)
        may_come_back = asked.allow_missing and found.coverage.windows  # any others have been written off
        if found.total or (anything != asked and (await self.find(anything)).total) or may_come_back:
            return found
        known = await self._casework.names.people_known_as(name)
        people = {label for each in known for label in each.labels if each.is_member(label, math.ceil(found.end))}
        if not people or not (theirs := await self.find(asked._replace(people=people))).total:
            return found
        return theirs._replace(users=sorted(theirs.people))

    async def retained(self) -> tuple[int, int]:
        """The time that can be searched. A new cluster's is empty."""
        page = await self._calendar.refresh()
        first = page.readable_from * page.settings.window_s
        return first, max(self._snapshots.as_of(page).closed_through, min(first + 1, page.closed_through))

    async def find(self, asked: SearchAsked) -> SearchOutcome:
        """Raises NotSealed or NotRetained, as a query does.

        Without a `start` it begins again if messages expire meanwhile. One that is too slow to finish between two
        expiries leaves out what would expire during its next try.
        """
        margin_s, excused_s = 0, self._calendar.page.timing.every_s
        while True:
            first, last = await self.retained()
            if asked.start is not None and asked.start >= last:
                last = self._calendar.page.closed_through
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
        calendar, snapshot_of = self._calendar, self._snapshots.promptly if asked.is_prompt else self._snapshots.of
        snapshot = await snapshot_of(math.floor(start), math.ceil(end), asked.allow_missing)
        scope, pages = snapshot.scope, (2 * asked.older + SPARE, 2 * asked.newer + SPARE)
        wanted = TallyAsked(
            start, end, asked.phrases, _bin_for(end - start, MOST_BINS), pages, asked.before, asked.since, tag=asked.tag
        )
        sought = Sought(asked.phrases, asked.room, rooms_alike=asked.rooms_alike, tag=asked.tag)
        lanes = calendar.settings.lanes
        lane_pages = tuple(_share_of(each, 1 if asked.people else lanes) for each in (asked.older + 1, asked.newer))
        plan = SearchPlan(0, snapshot, runs_of(scope, calendar.page), sought, wanted, (lane_pages[0], lane_pages[1]))
        found, people, names = await self._with_full_pages(plan, asked)
        if found.open_sample:
            snapshot = await self._snapshots.with_open(
                snapshot, found.open_sample, asked.allow_missing, asked.is_prompt
            )
            plan = replace(plan, snapshot=snapshot)
        if snapshot.scope != scope:
            plan = replace(plan, runs=runs_of(scope := snapshot.scope, calendar.page))
            found, people, names = await self._with_full_pages(plan, asked)

        tally = _with_few_to_resolve(found.tally)
        sides = tally.before.entries[: asked.older], tally.after.entries[: asked.newer]
        who = await people.behind([*(each for each, _ in tally.speakers), *(e.speaker for it in sides for e in it)])
        counts = Counter[str]()
        for speaker, count in tally.speakers:
            counts[who[speaker]] += count
        if asked.names_as_now:
            sides = _timed(sides[0]), _timed(sides[1])
            who = await people.behind((e.speaker for it in sides for e in it), _all_retained(scope, calendar.page))
        await self._refresher.queries.confirm(scope, 0)
        if calendar.page.erasure_step != snapshot.erasure_step:
            raise RetryLater("somebody was erased during the search")
        coverage = _coverage(plan, found.covered, people.are_unread, calendar.page)
        older, newer = ([_shown(each, who[each.speaker], asked.names_as_now) for each in side] for side in sides)
        summary = tally, _timeline(tally.bins, max(wanted.bin_s, tally.bin_s), scope.start), counts
        asked_for = sorted(asked.people), sorted(names), people.other_holders
        return SearchOutcome(start, end, coverage, *summary, older, newer, *asked_for)

    async def _with_full_pages(
        self, plan: SearchPlan, asked: SearchAsked
    ) -> tuple[LanesSearched, SearchedPeople, set[str]]:
        """Also what resolves names, and the names of the people who were asked for."""
        head, names = replace(self._refresher.archive.head, clocks=plan.scope.clocks), set[str]()
        survey = Survey(self._calendar, self._casework.excerpts, head, both_ways=bool(asked.people))
        people = SearchedPeople(survey, plan.scope, self._calendar.settings, asked.allow_missing)
        if asked.people:
            plan, names = await _for_people(plan, frozenset(asked.people), people)
        while True:
            try:
                found = await self._counted(replace(plan, id=secrets.randbits(63)), people, asked.allow_missing)
            except LanesChanged:
                found = await self._counted(replace(plan, id=secrets.randbits(63)), people, asked.allow_missing)
            before, after = found.tally.before, found.tally.after
            enough = FULL_PAGE_CHARACTERS if asked.is_paged else MOST_CHARACTERS
            if not (before.lacks(asked.older + 1, enough) or after.lacks(asked.newer, enough)):
                break
            older, newer = plan.asked.pages
            pages = (4 * older, 4 * newer) if plan.lane_pages == (older, newer) else (older, newer)
            plan = replace(plan, asked=replace(plan.asked, pages=pages), lane_pages=pages)
        if not asked.is_paged and (before.lacks(asked.older) or after.lacks(asked.newer)):
            raise TooLarge(f"these messages have over {MOST_CHARACTERS:,} characters, so ask for fewer")
        return found, people, names

    async def _counted(self, plan: SearchPlan, people: SearchedPeople, allow_missing: bool) -> LanesSearched:
        """The lanes' sum, with the messages that they may share taken out and counted again here."""
        searchers, steps = self._searchers, self._scanner.steps()
        found = (gathered := await searchers.search(plan)).value
        async for keys, lanes in searchers.shared(plan, gathered):
            answers = await searchers.records_under(plan, gathered, keys, lanes)
            blob = b"".join(records for records, _ in answers)
            names = await people.including(set((await in_thread_if_large(len(blob), partial(Columns.of, blob))).names))
            work = partial(_recounted, found.tally, [tally for _, tally in answers], blob, plan, names)
            found.tally = await steps.run_in_turn(work, COUNTED_RECORD * len(blob) // USUAL_RECORD_BYTES)
        if found.covered.missing and not allow_missing:
            awaited = await self._refresher.reader.seals.awaited(found.covered.missing)
            await self._refresher.queries.confirm(plan.scope, len(awaited))
        return found


def _share_of(wanted: int, lanes: int) -> int:
    """How many messages each lane gives at first, which is seldom too few for a page of so many."""
    return min(wanted + 2, 3 * wanted // lanes + 2 * SPARE)


def _coverage(plan: SearchPlan, covered: Covered, aliases_unread: bool, page: Page) -> SearchCoverage:
    scope, window_s = plan.scope, page.settings.window_s
    span, lacked = (scope.start, scope.end), sorted(set(covered.missing))
    return SearchCoverage(
        short=SearchedRuns(covered.in_runs(plan.runs, page.settings), sorted(covered.holders)),
        windows=[CoveredWindow(it.lane, it.slot * window_s, "missing", None, [], 0, None) for it in lacked],
        outages=page.outages_in(*span),
        copies_from=scope.since,
        read_through=scope.read_through,
        measured_to=min(scope.measured_to, scope.read_through),
        aliases_unread=aliases_unread,
        clocks_capped=is_capped(scope.clocks, *span) or are_capped(plan.snapshot.links, *span, page.floor * window_s),
        copies_capped=False,
        snapshot=plan.snapshot.name,
    )


def _all_retained(scope: Scope, page: Page) -> Scope:
    start, end = page.readable_from * page.settings.window_s, scope.read_through
    return replace(scope, start=start, end=end, since=look_back_retained(start, end, page))


def _timed(entries: list[PageEntry]) -> list[PageEntry]:
    """A name that had no alias by the range's end may have got one since."""
    return [
        e if e.speaker.spell else replace(e, speaker=NameInUse(e.speaker.name, "own", e.message.ts)) for e in entries
    ]


async def _for_people(plan: SearchPlan, wanted: frozenset[str], people: SearchedPeople) -> tuple[SearchPlan, set[str]]:
    """The plan for just their messages, and their names."""
    names, wider = await people.names_of(wanted)
    aliases = list(map(reported, (await people.including(wider)).table.aliases))
    sought, asked = replace(plan.sought, names=frozenset(wider)), replace(plan.asked, people=wanted)
    return replace(plan, sought=sought, asked=asked, aliases=aliases, speeches=people.speeches), names


def _recounted(
    whole: MatchTally, wrong: list[MatchTally], blob: bytes, plan: SearchPlan, names: RangeNames
) -> MatchTally:
    before, after = whole.before.without(e.before for e in wrong), whole.after.without(e.after for e in wrong)
    rest = replace(whole, before=before, after=after)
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
    each, name = entry.message, entry.speaker.name if with_name and entry.speaker.name != person else ""
    return FoundMessage(person, each.id, each.ts, each.room, each.text, each.nick, name, *astuple(entry.facts))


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
