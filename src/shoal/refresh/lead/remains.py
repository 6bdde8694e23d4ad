"""Tells uncounted messages that are gone from those that may yet be counted, which must not expire."""

from shoal.refresh.archive.entries import Head, Pointer
from shoal.refresh.archive.head import Failure
from shoal.refresh.archive.versions import Archive
from shoal.refresh.lead.retention import still_wanted
from shoal.refresh.work.plan import Job
from shoal.runtime.network import Messenger, RetryLater
from shoal.runtime.tasks import or_none, together
from shoal.windows.calendar import Calendar
from shoal.windows.seal.seals import Seals
from shoal.windows.seal.testimonies import Unproven, sound_crew
from shoal.windows.settings import Window
from shoal.windows.store.interface import Copy
from shoal.windows.store.objects import Holds


class Remains:
    """Messages are gone only when every node that could have them has said so. A failed call says nothing."""

    def __init__(self, calendar: Calendar, network: Messenger, seals: Seals, archive: Archive) -> None:
        self._calendar, self._network, self._seals, self._archive = calendar, network, seals, archive

    async def reason_to_wait(self, head: Head, floor: int) -> Failure | Window | None:
        """The first that this floor would take. Even full disks wait for it, until an admin gives it up."""
        page, settings = self._calendar.page, self._calendar.settings
        head = still_wanted(head, page)
        for failure in head.failed:
            if settings.floor_for(failure.end) < floor:
                return failure
        for end in (end for end in head.stale if settings.floor_for(end) < floor and end > page.given_up):
            if window := await self._with_uncounted(end):
                return window
        windows = {each for each in head.unsealed if settings.floor_at(settings.period_of(each.slot)) < floor}
        if head.unsealed_slots and settings.floor_at(settings.period_of(head.unsealed_slots[0])) < floor:
            windows.update(
                settings.windows_in(list(page.opened_in(head.unsealed_slots[0], head.unsealed_slots[1] + 1)))
            )
        for end in (end for end in head.gapped if settings.floor_for(end) < floor):
            version = (await self._archive.newest_versions(end, end)).get(end)
            if pointer := version and await self._archive.pointer(version):
                missing = set(await self._archive.missing(pointer))
                if end not in head.stale or not await self._has_lost_others(end, missing):
                    windows |= missing
        for window in sorted(windows):
            if window.slot >= page.kept.oldest and await self._may_come_back(window):
                return window
        return None

    async def may_follow(self, last: Pointer, job: Job, missing: set[Window]) -> bool:
        """Whether a reissue that misses these windows may follow that version.

        It may lack one that was counted only if that is gone for good, and late messages would else go uncounted.
        """
        page, settings = await self._calendar.refresh(), self._calendar.settings
        unread = settings.slot(last.read_through)
        dropped = sorted(each for each in missing.difference(await self._archive.missing(last)) if each.slot < unread)
        if not dropped:
            return True
        for window in dropped:
            if page.is_erasing or await self._may_come_back(window):
                return False
        later = set(settings.windows_in(list(page.opened_in(unread, settings.slot(job.read_through)))))
        seals, slots = await self._seals.of_windows(later - missing), settings.slots(last.start, last.end)
        is_settled = (await self._calendar.refresh()).erasure_step == page.erasure_step  # an erasure replaces objects
        return is_settled and any(seal.holds_late(slots) for seal in seals)

    async def _with_uncounted(self, end: int) -> Window | None:
        """One with late records that the range's newest version lacks. Its reissue may wait for another window."""
        page, settings = self._calendar.page, self._calendar.settings
        version = (await self._archive.newest_versions(end, end)).get(end)
        if not (pointer := version and await self._archive.pointer(version)):
            return None
        for slot in page.opened_in(settings.slot(pointer.read_through), page.closed + 1):
            for seal in await self._seals.of_windows(set(settings.windows_in([slot]))):
                if seal.holds_late(settings.slots(pointer.start, end)) and await self._may_come_back(seal.window):
                    return seal.window
        return None

    async def _has_lost_others(self, end: int, missing: set[Window]) -> bool:
        """Only late records are worth a reissue that lacks a window which the last version counted."""
        page, settings = self._calendar.page, self._calendar.settings
        since = max(end - 2 * settings.at(end).horizon_s, page.kept_from(end - 1))
        slots = page.opened_in(settings.slot(since), settings.slot(end))
        return not all(await together(map(self._may_come_back, set(settings.windows_in(list(slots))) - missing)))

    async def _may_come_back(self, window: Window) -> bool:
        try:
            seal = await self._seals.get(window)
        except RetryLater:
            if (manifest := self._seals.listed(window.lane).covering(window.slot)) is None:
                return True
            return await self._may_be_held([manifest.copy], manifest.holders, window.lane)
        if seal is None:
            return await self._may_be_sealed(window)
        return await self._may_be_held(seal.retained(self._calendar.page), seal.holders, window.lane)

    async def _may_be_held(self, copies: list[Copy], holders: tuple[str, ...], lane: int) -> bool:
        digests = [copy.digest for copy in copies]
        names = {*holders, *self._calendar.placement().crews[lane]}.intersection(self._calendar.urls)
        answers = await together(or_none(self._network.call(name, Holds(digests))) for name in sorted(names))
        return None in answers or {digest for held in answers for digest in held or ()} == set(digests)

    async def _may_be_sealed(self, window: Window) -> bool:
        try:
            await sound_crew(self._network, self._calendar.crew(window), window)
        except Unproven as doubt:
            return not doubt.unheard.isdisjoint(self._calendar.urls)
        return True
