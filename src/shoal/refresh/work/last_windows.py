"""Makes the tables of a period's last windows while those are still open. See journal/last-window.md.

The refresh then waits only for the last instalment, and the window is compressed and stored beside the analysis. If
anything goes wrong, the window is read from its stored draft, as any other would be.
"""

import asyncio
import contextlib
from functools import partial
from itertools import takewhile

from msgspec.structs import replace

from shoal.refresh.work.prepared import Prepared
from shoal.refresh.work.prepared_parts import PreparedPart, has_same_records, joined, prepare_part
from shoal.refresh.work.region import Planner
from shoal.refresh.work.tables import Provisional, Tables
from shoal.runtime.network import RetryLater
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.processes.pool import Pool
from shoal.runtime.tasks import first_done, or_none, spawn
from shoal.windows.keeper import Keeper
from shoal.windows.seal.previews import AsStored, Preview, PreviewPart
from shoal.windows.seal.sealer import AHEAD_EVERY_S, LAST_STRETCH_S, Drafted
from shoal.windows.seal.seals import Seal
from shoal.windows.seal.sources import Source, StoredObject
from shoal.windows.settings import Window

LEAST_BYTES = 64 << 10  # of batches. A smaller window is stored and read in less time than its instalments would take
LEAST_EARLY_BYTES = 2 << 20  # while the close is not known to be near
LONGEST_KEPT_S = 60.0  # after the close, for a mate that is called in late


class _Previewed:
    """`stored` is the owner's true draft, or None if it could not say."""

    def __init__(self) -> None:
        self.parts = list[asyncio.Task[PreparedPart | None]]()
        self.draft, self.stored = asyncio.Future[Seal](), asyncio.Future[Seal | None]()

    def may_be_sealed_as(self, seal: Seal | None) -> bool:
        """Given any seal that is known. Once a store has failed, only the usual reading can find the window missing."""
        if not self.stored.done():
            return seal is None
        return (stored := self.stored.result()) is not None and (seal is None or stored.copies == seal.copies)


class LastWindows:
    """Gives a reader drafts, as a `Sealer` does."""

    def __init__(self, keeper: Keeper, planner: Planner, tables: Tables, pool: Pool) -> None:
        self._keeper, self._calendar, self._sealer = keeper, keeper.calendar, keeper.sealer
        self._planner, self._tables, self._pool = planner, tables, pool
        self._followed = dict[Window, _Previewed]()

    async def drafted(self, window: Window) -> Drafted:
        """Its digest and holders may be provisional, and then only `Tables` can load its main source."""
        followed, seal = self._followed.get(window), self._keeper.seals.known.get(window)
        if not (followed and followed.may_be_sealed_as(seal)):
            return await self._sealer.drafted(window)
        return await self._sealer.drafted(window, self._provisional(followed))

    def so_far(self, window: Window, cores: int) -> list[Prepared]:
        """The table of those instalments of an open window that are ready, if there are any."""
        parts = self._followed[window].parts if window in self._followed else []
        ready = [each.result() for each in takewhile(lambda each: each.done() and each.result(), parts)]
        return [whole] if ready and (whole := joined(list(filter(None, ready)))).suits(cores) else []

    async def _provisional(self, followed: _Previewed) -> Drafted:
        draft = await asyncio.shield(followed.draft)

        async def confirm() -> Seal:
            seal = await self._sealer.settled(draft.window)
            is_same = await self._has_main_of(followed, draft, seal)
            return await self._sealer.confirm(replace(draft, digest=seal.digest) if is_same else draft)

        return Drafted(draft, confirm)

    async def _has_main_of(self, followed: _Previewed, draft: Seal, seal: Seal) -> bool:
        """If the owner has stopped since its last instalment, a mate has usually sealed just the same records."""
        if (followed.stored.done() or seal.owner == draft.owner) and (stored := await asyncio.shield(followed.stored)):
            return stored.digest == seal.digest
        if not seal.own_records or not (prepared := await self._prepared(followed)):
            return False
        sealed = await self._keeper.objects.fetch(seal.digest, seal.holders, seal.lane)
        return await self._pool.run(partial(has_same_records, prepared, sealed))

    async def run(self) -> None:
        """A node that is short of CPU has none to spend ahead."""
        keeper, calendar = self._keeper, self._calendar
        while not calendar.settings.single_use:
            await asyncio.sleep(AHEAD_EVERY_S)
            page, slot = calendar.page, calendar.page.closed + 1
            if not page.settings.ends_period(slot) or keeper.load.is_shedding:
                continue
            is_near = (slot + 1) * page.settings.window_s - keeper.liveness.now() < LAST_STRETCH_S
            least_bytes = LEAST_BYTES if is_near and page.clock is None else LEAST_EARLY_BYTES
            for window in (Window(lane, slot) for lane in self._planner.lanes_to_keep_ready()):
                if window not in self._followed and keeper.disk.size(window) >= least_bytes:
                    spawn(self._follow(window, self._followed.setdefault(window, _Previewed())))

    async def _follow(self, window: Window, followed: _Previewed) -> None:
        step = self._calendar.page.erasure_step
        erasing = self._calendar.until(lambda page: page.erasure_step != step)
        try:
            await first_done(self._read_and_keep(window, followed), erasing)
        finally:
            del self._followed[window]
            if not followed.stored.done():
                followed.stored.set_result(None)

    async def _read_and_keep(self, window: Window, followed: _Previewed) -> None:
        network, owner, call = self._keeper.network, self._calendar.owners(window)[0], Preview(window)
        earlier = self._keeper.seals.known.get(Window(window.lane, window.slot - 1))
        shards = self._tables.shards_for(earlier.own_records if earlier else 0)
        while True:
            part = await network.call(owner, call)
            followed.parts.append(spawn(self._prepare(part, shards)))
            if part.draft:
                break
            call = Preview(window, call.number + 1, part.series)
        provisional = Provisional(part.series, partial(self._prepared, followed), partial(self._as_stored, followed))
        with self._tables.loading_with(window, provisional), self._keeper.objects.borrowing(part.objects):
            followed.draft.set_result(part.draft)
            followed.stored.set_result(await or_none(network.call(owner, AsStored(part.series))))
            await first_done(
                self._until_refreshed(), timeout_s=min(LONGEST_KEPT_S, self._calendar.settings.window_s / 2)
            )

    async def _until_refreshed(self) -> None:
        """At two looks in a row, since a refresh may be planned a moment after the close."""
        looks = 0
        while looks < 2:
            await asyncio.sleep(AHEAD_EVERY_S / 2)
            looks = 0 if self._keeper.load.is_refreshing else looks + 1

    async def _prepare(self, part: PreviewPart, shards: int) -> PreparedPart | None:
        with contextlib.suppress(RetryLater, TaskFailed, OSError):
            async with self._tables.room(0):
                return await prepare_part(self._pool, part.instalment, shards)
        return None

    async def _prepared(self, followed: _Previewed) -> Prepared | None:
        parts = [await asyncio.shield(each) for each in followed.parts]
        return joined(list(filter(None, parts))) if all(parts) else None

    async def _as_stored(self, followed: _Previewed, source: Source) -> Source:
        if not (stored := await asyncio.shield(followed.stored)):
            raise RetryLater("the window's owner has not stored it")
        return replace(source, objects=(StoredObject(stored.digest, stored.holders),))
