"""Finds the ranges that late records or recovered windows give a first version, or may change."""

import bisect
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import compress

from msgspec.structs import replace

from shoal.identity.clock_table import is_capped, with_room
from shoal.identity.twins import are_capped
from shoal.refresh.archive.entries import Head, Pointer
from shoal.refresh.archive.head import MOST_QUEUED, MOST_UNSEALED, Failure
from shoal.refresh.archive.versions import Archive
from shoal.refresh.lead import retention
from shoal.refresh.lead.remains import Remains
from shoal.refresh.lead.twin_review import TwinReview
from shoal.refresh.long.schedule import newest_end
from shoal.refresh.twin_search import TwinSearch
from shoal.refresh.work.scope import corrected_slots, look_back, unsettled_for
from shoal.runtime.tasks import or_none, together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.liveness import Liveness
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.settings import Settings, Window
from shoal.windows.store.objects import Objects

WINDOWS_A_STEP = 20_000  # a few seconds' reading from a distant ledger
GAPS_AT_ONCE = 8
REISSUES_A_HORIZON = 2  # of one range, while its late records keep coming


class Review:
    def __init__(
        self,
        calendar: Calendar,
        twins: TwinSearch,
        objects: Objects,
        seals: Seals,
        liveness: Liveness,
        archive: Archive,
        remains: Remains,
    ) -> None:
        self._calendar, self._objects = calendar, objects
        self.twins = TwinReview(calendar, twins, archive, self._is_readable)
        self._seals, self._liveness = seals, liveness
        self._archive, self.remains = archive, remains

    async def after_refresh(self, head: Head) -> Head:
        """The head after one step of looking at the windows up to the newest range's end.

        The lead stores each step, so a long review that is cut short goes on where it was, on any node.
        """
        page = await self._calendar.refresh()  # a lead that was paused may have a newer head than page
        settings = page.settings
        if head.rechecked < head.reviewed:
            return await self._recheck(head, page)
        slots, reviewed = _step(page, head.reviewed, head.done)
        if head.unsealed_slots:
            slots += page.kept_in(head.unsealed_slots[0], head.unsealed_slots[1] + 1)
        windows = set(settings.windows_in(slots))
        windows.update(window for window in head.unsealed if page.may_have_kept(window.slot))
        seals = await self._seals.of_windows(windows)
        unsealed = sorted(windows - {seal.window for seal in seals}, key=lambda window: (window.slot, window.lane))
        unlisted = unsealed[MOST_UNSEALED:]
        head, linked = await self.twins.with_links(head, page, seals)

        def still_matters(end: int) -> bool:
            """Status tells of an interim range's gaps or failure while it is the newest."""
            return page.retains(end) and (end == head.done or not page.is_interim(end))

        head = replace(
            head,
            unsealed=tuple(unsealed[:MOST_UNSEALED]),
            unsealed_slots=(unlisted[0].slot, unlisted[-1].slot) if unlisted else None,
            gapped=tuple(filter(still_matters, head.gapped)),
            deferred=tuple(end for end in head.deferred if page.retains(end)),
            failed=tuple(failure for failure in head.failed if still_matters(failure.end)),
            remeasured=(),
            clocks=with_room(tuple(e for e in head.clocks if settings.slot(e.until) >= page.alias_floor), head.done),
        )
        touched = [*await self._touched_by(seals, head, page), *linked]
        if not head.has_clocks:
            touched += reversed(await self._archive.newest_of_tiles(page.floor * settings.window_s, head.done))
        awaiting = _soon_due(head, page).intersection([*head.stale, *head.deferred, *touched])
        resting = awaiting | await self._still_filling(head, page, touched)
        head = replace(
            head,
            stale=tuple(end for end in head.stale if end not in awaiting),
            deferred=tuple(end for end in head.deferred if end not in resting),
        )
        queue = await self._queue(head, page, [end for end in touched if end not in resting])
        long_end = newest_end(replace(head, reviewed=reviewed), self._archive.long.head, page)
        is_holding = retention.wanted_floor(head, page) < settings.floor_at(head.done)
        held_since = int(self._liveness.now()) if head.held_since is None or page.away else head.held_since
        head = replace(
            head,
            reviewed=reviewed,
            rechecked=reviewed,
            late_for_long=max([head.late_for_long, *_late_for(long_end, seals, settings)]),
            stale=tuple(queue[:MOST_QUEUED]),
            overflow=(min(rest), max(rest)) if (rest := queue[MOST_QUEUED:]) else None,
            deferred=tuple(sorted(resting.difference(queue))),
            has_clocks=True,
            held_since=held_since if is_holding else None,
        )
        if (floor := retention.waited_for(head, page)) and (reason := await self.remains.reason_to_wait(head, floor)):
            return retention.waiting_on(head.with_stale(await self._regained(head, floor, reason)))
        return head

    async def _recheck(self, head: Head, page: Page) -> Head:
        """Queues what an earlier release left out. A range whose newest version read its late records stays out."""
        slots, rechecked = _step(page, head.rechecked, head.reviewed)
        seals = await self._seals.of_windows(set(page.settings.windows_in(slots)))
        touched = await self._touched_by(seals, head, page, unless_read=True)
        queue = list(dict.fromkeys([*head.stale, *filter(page.retains, touched)]))
        return replace(head, rechecked=rechecked, stale=tuple(queue[:MOST_QUEUED])).with_overflow(queue[MOST_QUEUED:])

    async def _still_filling(self, head: Head, page: Page, touched: Sequence[int]) -> set[int]:
        """Those that have just been reissued, and have late records again. One reissue takes several periods' worth.

        They join the queue at the first review that finds none.
        """
        if not ((rest_s := _rest_s(page)) and touched):
            return set()
        newest = await self._archive.newest_of(touched)
        pointers = await self._archive.pointers_of([newest[end] for end in touched if end in newest])
        return {each.end for each in pointers if max(each.end, head.done - rest_s) < each.read_through}

    async def _queue(self, head: Head, page: Page, touched: Iterable[int]) -> list[int]:
        """A failure or a gap matters more than late records. The rest are served as they came, so none is starved.

        A range that has no version yet matters more than a gap.
        """
        gapped, mending = head.gapped[::-1], list[int]()
        for some in (gapped[first : first + GAPS_AT_ONCE] for first in range(0, len(gapped), GAPS_AT_ONCE)):
            mending += compress(some, await together(map(self._is_mending, some)))
        overflow = page.settings.ends(*head.overflow) if head.overflow else ()
        retries = [failure.end for failure in head.failed if failure.retry_at <= head.done]
        resting = {failure.end for failure in head.failed}.difference(retries)
        waiting = [*head.stale, *head.deferred, *overflow, *touched]
        queue = dict.fromkeys([*retries, *await self._unpublished(waiting), *mending, *waiting])
        return [end for end in queue if page.retains(end) and end not in resting and not page.is_interim(end)]

    async def _unpublished(self, ends: Sequence[int]) -> list[int]:
        published = await self._archive.newest_versions(min(ends), max(ends)) if ends else {}
        return [end for end in ends if end not in published]

    async def _touched_by(self, seals: list[Seal], head: Head, page: Page, unless_read: bool = False) -> list[int]:
        """Newest first. A late record also touches the ranges that look back to it, since it may be an earlier copy."""
        settings, runs, saved_in = page.settings, defaultdict[int, set[range]](set), dict[int, int]()
        for seal in seals:
            runs[seal.slot].update(seal.late_runs)
        for slot in sorted(runs):
            saved_in |= {own: slot for run in runs[slot] for own in run}
        for own, other in list(corrected_slots(saved_in, head.clocks, settings)):
            if other < settings.slot(head.done):
                saved_in[other] = max(saved_in[own], saved_in.get(other, 0))
        late = sorted(saved_in)
        aliases = {(seal.late_alias, seal.slot) for seal in seals if seal.late_alias is not None}
        if not (late or aliases):
            return []

        earliest = min([*late[:1], *(own for own, _ in aliases)])
        versions = await self._archive.newest_of_tiles(
            earliest * settings.window_s - settings.longest_horizon_s, head.done
        )
        pointers = await together(map(self._archive.pointer, versions.values())) if unless_read else []
        published, read_through = list(versions), {each.end: each.read_through for each in pointers if each}

        def is_touched(end: int) -> bool:
            slots = settings.slots(
                look_back(settings.start_of(end), end, settings), end + unsettled_for(end, head.clocks, settings)
            )
            inside = late[bisect.bisect_left(late, slots.start) : bisect.bisect_left(late, slots.stop)]
            unread = settings.slot(read_through.get(end, end))
            has_late_alias = any(own < slots.stop and slot >= unread for own, slot in aliases)
            return has_late_alias or any(saved_in[own] >= unread for own in inside)

        safe_from = max(page.floor, retention.needed_floor(head, page))  # a lead of the past may yet raise the floor
        lasting = [end for end in published if settings.slot(end - 2 * settings.at(end).horizon_s) >= safe_from]
        return sorted({*filter(is_touched, published), *_owed(late, lasting, head.done, settings)}, reverse=True)

    async def newest(self, end: int) -> Pointer | None:
        version = (await self._archive.newest_versions(end, end)).get(end)
        return None if version is None else await self._archive.pointer(version)

    async def to_reissue(self, end: int) -> Pointer | None:
        """The newest. It has no signature, and so is made again, if it is wrong about having read all its twins."""
        pointer, page = await self.newest(end), self._calendar.page
        if pointer and not pointer.failure and (result := await or_none(self._archive.result(pointer.version))):
            links, span, coverage = self._archive.head.links_and_doubts, (pointer.start, pointer.end), result.coverage
            may_be = are_capped(links, *span, page.kept_from(pointer.start)) or is_capped(coverage.clocks, *span)
            if not may_be if coverage.clocks_capped else are_capped(links, *span):
                return replace(pointer, signature="")
        return pointer

    async def recovered(self, end: int) -> list[bool]:
        """For each lane that a range is missing, whether its newest missing window can now be read."""
        newest = {window.lane: window for window in await self._missing(end)}
        return await together(map(self._is_readable, newest.values()))

    async def _is_mending(self, end: int) -> bool:
        """A lane may miss very many windows, so each review tries only its newest and its oldest."""
        if any(await self.recovered(end)):
            return True
        missing = await self._missing(end)
        newest, oldest = ({window.lane: window for window in each}.values() for each in (missing, missing[::-1]))
        return any(await together(map(self._is_readable, sorted({*oldest} - {*newest}))))

    async def _regained(self, head: Head, floor: int, reason: Failure | Window) -> list[int]:
        """The ranges that keep that floor waiting for a window which can be read. Only their reissue ends the wait."""
        if not (isinstance(reason, Window) and await self._is_readable(reason)):
            return []
        ends = (end for end in head.gapped if self._calendar.settings.floor_for(end) < floor)
        return [end for end in ends if reason in await self._missing(end)]

    async def _missing(self, end: int) -> list[Window]:
        pointer = await self.newest(end)
        missing, floor = await self._archive.missing(pointer) if pointer else (), self._calendar.page.alias_floor
        return sorted(window for window in missing if window.slot >= floor)

    async def _is_readable(self, window: Window) -> bool:
        if (seal := await or_none(self._seals.get(window))) is None:
            return False
        kept, locate = seal.retained(self._calendar.page), self._objects.locate
        return all([await or_none(locate(copy.digest, seal.holders, seal.lane)) for copy in kept])


def _rest_s(page: Page) -> int:
    """How long a reissue may wait, while later ranges have its records. A replay may stop at any time, so it cannot."""
    rest_s = page.timing.horizon_s // REISSUES_A_HORIZON
    return rest_s if page.clock is None and rest_s > 2 * page.timing.every_s else 0


def _soon_due(head: Head, page: Page) -> set[int]:
    """The ranges that will be made again anyway, once the copies of a slow clock's lines have been read."""
    return {end for end, until in head.awaiting if head.done < until <= end + _rest_s(page)}


def _step(page: Page, start: int, end: int) -> tuple[list[int], int]:
    """The opened slots of the next step from one time towards another, and the time that it reaches: a period's end."""
    settings = page.settings
    slots = list(page.opened_in(max(settings.slot(start), page.floor), settings.slot(end)))
    if len(slots) > (most := max(WINDOWS_A_STEP // settings.lanes, 1)):
        end = min(settings.end_after(slots[most - 1] * settings.window_s), end)
    return [slot for slot in slots if slot < settings.slot(end)], end


def _late_for(end: int, seals: list[Seal], settings: Settings) -> Iterator[int]:
    """The ends of the windows that have late records from before that time."""
    return ((seal.slot + 1) * settings.window_s for seal in seals if seal.has_late_for(settings.slots(0, end)))


def _owed(late: list[int], published: list[int], done: int, settings: Settings) -> Iterator[int]:
    """A range for each of these slots that no published one holds, as when its period was empty when it fell due.

    Both lists ascend.
    """
    covered_to = 0
    for start in (slot * settings.window_s for slot in late):
        place = bisect.bisect_right(published, start)
        is_covered = start < covered_to or (place < len(published) and settings.start_of(published[place]) <= start)
        if not is_covered and (end := settings.last_range_with(start)) is not None:
            end = settings.tile_end(settings.end_after(start)) if settings.at(end).is_quick else end
            yield (covered_to := min(end, done))
