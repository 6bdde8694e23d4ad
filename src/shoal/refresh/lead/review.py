"""Finds the published ranges that late records or recovered windows may change."""

from collections.abc import Iterable

from msgspec.structs import replace

from shoal.refresh.archive.entries import Head, Pointer
from shoal.refresh.archive.versions import Archive
from shoal.refresh.work.reading import look_back
from shoal.runtime.tasks import or_none, together
from shoal.windows.keeper import Keeper
from shoal.windows.seal.seals import Seal
from shoal.windows.settings import Window

LANES_AT_ONCE = 32
MOST_UNSEALED = 20_000


class Review:
    def __init__(self, keeper: Keeper, archive: Archive) -> None:
        self._keeper, self._archive = keeper, archive

    async def after_refresh(self, head: Head) -> Head:
        """The head once every window up to the newest range's end has been looked at."""
        page = await self._keeper.calendar.refresh()  # a lead that was paused may have a newer head than page
        settings = page.settings
        slots = list(page.opened_in(max(settings.slot(head.reviewed), page.floor), settings.slot(head.done)))
        windows = {Window(lane, slot) for slot in slots for lane in range(settings.lanes)}
        windows.update(window for window in head.unsealed if window.slot >= page.floor)
        seals = await self._seals_of(windows)

        def retained(ends: Iterable[int]) -> tuple[int, ...]:
            kept = {end for end in ends if settings.slot(end - settings.horizon_s) >= page.range_floor}
            return tuple(sorted(kept, reverse=True))

        gapped = retained(head.gapped)
        mending = [end for end in gapped if any(await self.recovered(end))]
        stale = retained([*head.stale, *head.deferred, *mending, *await self._touched_by(seals, head)])
        unsealed = sorted(windows - {seal.window for seal in seals}, key=lambda window: window.slot)
        return replace(
            head,
            reviewed=head.done,
            unsealed=tuple(unsealed[-MOST_UNSEALED:]),
            stale=tuple(sorted(stale, key=lambda end: end not in mending)),  # a gap matters more than late records
            deferred=(),
            gapped=gapped,
        )

    async def _seals_of(self, windows: set[Window]) -> list[Seal]:
        spans: dict[int, range] = {}
        for lane, slot in sorted(windows):
            spans[lane] = range(spans[lane].start if lane in spans else slot, slot + 1)
        lanes, seals = list(spans), []
        for first in range(0, len(lanes), LANES_AT_ONCE):
            scans = (self._keeper.seals.scan(lane, spans[lane]) for lane in lanes[first : first + LANES_AT_ONCE])
            seals += [seal for found in await together(scans) for seal in found if seal.window in windows]
        return seals

    async def _touched_by(self, seals: list[Seal], head: Head) -> list[int]:
        """A late record also touches the ranges that look back to it, since it may be an earlier copy."""
        settings = self._keeper.calendar.settings
        late = [seal for seal in seals if seal.late or seal.late_alias is not None]
        if not late:
            return []
        earliest = min(slot for seal in late for slot in (*seal.late, seal.late_alias) if slot is not None)
        ranges = {
            end: settings.slots(look_back(end - settings.horizon_s, settings), end)
            for end in await self._archive.newest_versions(earliest * settings.window_s, head.done)
        }
        return [
            end for end, slots in ranges.items() if any(s.slot >= slots.stop and s.has_late_for(slots) for s in late)
        ]

    async def newest(self, end: int) -> Pointer | None:
        version = (await self._archive.newest_versions(end, end)).get(end)
        return None if version is None else await self._archive.pointer(version)

    async def recovered(self, end: int) -> list[bool]:
        """For each lane that a range is missing, whether its newest missing window can now be read."""
        pointer = await self.newest(end)
        floor = self._keeper.calendar.page.alias_floor
        newest = dict(sorted(window for window in (pointer.missing if pointer else ()) if window.slot >= floor))
        return await together(self._is_readable(Window(lane, slot)) for lane, slot in newest.items())

    async def _is_readable(self, window: Window) -> bool:
        if (seal := await self._keeper.seals.get(window)) is None:
            return False
        floor, locate = self._keeper.calendar.page.floor, self._keeper.objects.locate
        kept = [copy for copy in seal.copies if copy.kind == "aliases" or seal.slot >= floor]
        return all([await or_none(locate(copy.digest, seal.holders, seal.lane)) for copy in kept])
