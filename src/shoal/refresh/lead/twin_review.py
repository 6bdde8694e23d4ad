"""The lead's searches for twins: one for each review's windows, and then again whatever an earlier one left undone."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterable
from itertools import islice

from msgspec.structs import replace

from shoal.identity.twins import gained, joined, uncapped_in
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.head import MOST_UNREAD
from shoal.refresh.archive.versions import Archive
from shoal.refresh.lead import schedule
from shoal.refresh.twin_search import FoundLinks, TwinSearch, least_apart_s
from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.seal.seals import Seal
from shoal.windows.settings import Window

WAIT_SHARE = 0.1  # of a period, for which reissues wait for a slow lane's search
OWED_AT_ONCE_S = 3_600
TRIED_AT_ONCE = 8

Span = tuple[int, int]


class TwinReview:
    def __init__(
        self, calendar: Calendar, twins: TwinSearch, archive: Archive, is_readable: Callable[[Window], Awaitable[bool]]
    ) -> None:
        self._calendar, self._twins, self._archive, self._is_readable = calendar, twins, archive, is_readable
        self._tried = 0

    async def with_links(self, head: Head, page: Page, seals: list[Seal]) -> tuple[Head, list[int]]:
        """Also the published ranges that have far copies in these windows, or newly anywhere."""
        window_s, seals = page.settings.window_s, [seal for seal in seals if seal.records]
        after = await self._with_new(_by_present_rules(head, page), page, {seal.slot for seal in seals})
        after = await self._with_returned(after, page)  # queries wait for this, and there may be no other time for it
        runs = {run for seal in seals for run in (*seal.late_runs, range(seal.slot, seal.slot + 1))}
        news = [(run.start * window_s, run.stop * window_s) for run in runs]
        spans = {span for link in after.links for each in news for span in link.across(*each)}
        return after, await self.touched(head, after, spans)

    async def caught_up(self, head: Head) -> Head:
        """The head after one step of that work. It is the same if none can be done just now."""
        page = await self._calendar.refresh()
        after = await self._with_new(_by_present_rules(head, page), page, set())
        after = await self._with_returned(after, page)
        if after == head:
            after = await self._with_owed(head, page)
        return after.with_stale([*head.stale, *filter(page.retains, await self.touched(head, after))])

    async def _search(self, slots: Iterable[int], page: Page, is_deep: bool) -> FoundLinks:
        give_up_at = (now := asyncio.get_running_loop().time)() + WAIT_SHARE * page.timing.every_s

        def may_wait() -> bool:
            return now() < give_up_at and not schedule.due(self._archive.head.done, self._calendar.page)

        return await self._twins.links(sorted(slots), False, may_wait, is_deep)

    async def _with_new(self, head: Head, page: Page, slots: set[int]) -> Head:
        settings = page.settings
        if head.unsearched is not None:
            slots.update(page.kept_in(settings.slot(head.unsearched), settings.slot(head.reviewed)))
        found, (since, until) = await self._search(slots, page, is_deep=False), _span_of(slots, page)
        head = replace(_with_found(head, found, since, page), unsearched=None if found.has_ended else since)
        return head if found.is_thorough else head.owing(since, until)

    async def _with_returned(self, head: Head, page: Page) -> Head:
        """A window that is back is searched as a new one is. Strays that may be at home in it are sought afterwards."""
        self._tried = self._tried + TRIED_AT_ONCE if self._tried + TRIED_AT_ONCE < len(head.unread) else 0
        if not any(await together(map(self._is_readable, head.unread[self._tried : self._tried + TRIED_AT_ONCE]))):
            return head
        found = await self._search(slots := {each.slot for each in head.unread}, page, is_deep=True)
        if not found.has_ended or found.unread.issuperset(head.unread):
            return head
        assert head.doubted_from is not None
        is_all = found.is_thorough and len(head.unread) < MOST_UNREAD
        head = head.owing(doubted_from := head.doubted_from, head.reviewed)
        head = head if is_all else head.owing(_span_of(slots, page)[0], head.reviewed)
        return _with_found(replace(head, unread=()), found, doubted_from, page)

    async def _with_owed(self, head: Head, page: Page) -> Head:
        if not (head.owed and head.owed_now):
            return head
        settings, (since, until) = page.settings, head.owed_now
        opened = page.kept_in(settings.slot(since), settings.slots(since, until).stop)
        slots = list(islice(opened, most := -(-OWED_AT_ONCE_S // settings.window_s)))
        until = _span_of(slots, page)[1] if len(slots) == most else until
        found = await self._search(slots, page, is_deep=True)
        if not (found.has_ended and found.is_thorough):
            return head
        owed = (until, head.owed[1]) if until < head.owed[1] else None
        return _with_found(
            replace(head, owed=owed, links=tuple(uncapped_in(head.links, since, until))), found, since, page
        )

    async def touched(self, before: Head, after: Head, more: Iterable[Span] = ()) -> list[int]:
        """The oldest is first, since only the range that holds a slow clock's copies can measure it."""
        new = gained(before.links, after.links)
        spans = {span for each in new for span in ((each.since, each.until), *each.across(each.since, each.until))}
        spans.update(more)
        spans.update((since, after.done) for since in {before.doubted_from} ^ {after.doubted_from} if since is not None)
        ends = await self._archive.newest_of_tiles(min(spans)[0], after.done) if spans else {}
        starts = {end: self._calendar.settings.start_of(end) for end in ends}
        return [end for end, start in starts.items() if any(a < end and start < b for a, b in spans)]


def has_twin_work(head: Head, page: Page) -> bool:
    return bool(head.unread or head.unsearched is not None or _by_present_rules(head, page).owed_now)


def _span_of(slots: Collection[int], page: Page) -> Span:
    return min(slots, default=0) * page.settings.window_s, (max(slots, default=-1) + 1) * page.settings.window_s


def _by_present_rules(head: Head, page: Page) -> Head:
    """All that is retained is owed a search if an earlier release made the last, or the horizon is shorter since."""
    settings, apart_s = page.settings, least_apart_s(page)
    if apart_s == head.searched_apart_s:
        return head
    if not 0 < head.searched_apart_s < apart_s:
        for first in islice(page.opened_in(page.floor, settings.slot(head.reviewed)), 1):
            head = head.owing(first * settings.window_s, head.reviewed)
    return replace(head, searched_apart_s=apart_s)


def _with_found(head: Head, found: FoundLinks, since: int, page: Page) -> Head:
    """With the outcome of a search for the windows from this time on, and without what has expired."""
    settings = page.settings
    unknown = [each for each in found.links if not any(link.covers(each) for link in head.links)]
    retained = (
        each for each in head.links if page.kept.has_any(settings.slot(each.since), settings.slot(each.until) - 1)
    )
    unread = sorted(
        (e for e in found.unread.union(head.unread) if page.may_have_kept(e.slot)), key=lambda each: each[::-1]
    )
    doubts = [each for each in (head.doubted_from, found.doubted_from(since, page)) if each is not None and unread]
    links = joined([*retained, *unknown], settings.window_s)
    return replace(head, links=links, unread=tuple(unread[:MOST_UNREAD]), doubted_from=min(doubts, default=None))
