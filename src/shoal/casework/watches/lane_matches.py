"""Finds the matches in one lane's window, and the earlier records that may be copies of some matches."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterable
from functools import partial
from typing import TypeVar

from shoal.casework.watches.matching import first_reports, keys_among, matching_in
from shoal.identity.clocks import Clocks
from shoal.refresh.work.precedence import NICENESS
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.processes.pool import Pool
from shoal.runtime.tasks import or_none
from shoal.windows.keeper import Keeper
from shoal.windows.rows import times_of
from shoal.windows.seal.sources import Source, sources_in
from shoal.windows.segments.searching import SegmentSearch
from shoal.windows.segments.terms import Numbers, Terms
from shoal.windows.settings import Window
from shoal.windows.store.lost import without_lost

T = TypeVar("T")

LANE_PATIENCE_S = 120.0
AWAITED_SLOTS = 6  # an older window that has no seal is missing
MOST_LOOKED_UP = 2048  # keys. With more, every object would match by chance, so only those of a horizon are read
MOST_EARLIER_BYTES = memory_limit() // 32  # as when one id is on everything. The newest are read first
MOST_INLINE_BYTES = 8 << 10  # a child's task would cost more than the search


class LaneMatcher:
    """Each list of blobs has one for each of the texts."""

    def __init__(self, keeper: Keeper, pool: Pool, segments: SegmentSearch, clocks: Callable[[], Clocks]) -> None:
        self._keeper, self._calendar, self._pool, self._segments = keeper, keeper.calendar, pool, segments
        self._clocks, self._one_at_a_time = clocks, asyncio.Lock()

    async def new(self, window: Window, texts: list[str]) -> list[bytes]:
        """The window's matches, late ones too, in order of time. It leaves out copies that have the same name."""
        await self._calendar.require(lambda page: page.closed >= window.slot, "the slot is not closed")
        seal, page = without_lost(await self._keeper.sealer.settled(window)), self._calendar.page
        if window.slot < page.floor:
            raise RetryLater("the window has expired")
        sources = sources_in(seal, range(page.floor, window.slot + 1), page.settings)
        if not any(own := _joined([await self._matching(each, texts, None) for each in sources], texts)):
            return own
        keys, since = await self.run(partial(keys_and_start, own), sum(map(len, own)))
        earlier = await self.earlier(window, texts, keys, since)
        work = partial(first_reports, own, earlier, self._clocks(), self.horizon_at(window.slot))
        return await self.run(work, sum(map(len, (*own, *earlier))))

    async def earlier(self, window: Window, texts: list[str], keys: Numbers, since: float) -> list[bytes]:
        """The matches under these keys in the lane's windows before this one. The keys' times are from `since` on.

        It passes over what cannot be read, since a second alert does less harm than none.
        """
        page, (lane, slot), found = self._calendar.page, window, list[list[bytes]]()
        first = page.floor if len(keys) <= MOST_LOOKED_UP else page.settings.slot(since - self.horizon_at(slot))
        with contextlib.suppress(RetryLater):
            unread = [
                each
                for each in (await self._keeper.seals.history(lane, range(first, slot))).unsealed
                if each < slot - AWAITED_SLOTS or not await or_none(self._keeper.sealer.settled(Window(lane, each)))
            ]
            room = MOST_EARLIER_BYTES
            for source in await self._segments.sources_with(lane, Terms(keys=keys), range(first, slot), unread=unread):
                if room > 0 and (blobs := await or_none(self._matching(source, texts, keys))):
                    found.append(blobs)
                    room -= sum(map(len, blobs))
        return _joined(found, texts)

    def horizon_at(self, slot: int) -> int:
        return self._calendar.settings.at((slot + 1) * self._calendar.settings.window_s).horizon_s

    async def run(self, work: Callable[[], T], nbytes: float) -> T:
        try:
            return await (
                asyncio.to_thread(work) if nbytes <= MOST_INLINE_BYTES else self._pool.run(work, NICENESS["query"])
            )
        except TaskFailed as error:
            raise RetryLater(f"a window could not be searched: {error}") from error

    async def _matching(self, source: Source, texts: list[str], keys: Numbers | None) -> list[bytes]:
        async with self._one_at_a_time:
            stored = await source.fetch(self._keeper.objects)
            return await self.run(
                partial(matching_in, texts, keys, stored), len(stored) if source.is_small else math.inf
            )


def keys_and_start(blobs: list[bytes]) -> tuple[Numbers, float]:
    return keys_among(blobs), float(times_of(b"".join(blobs)).min())


def _joined(parts: Iterable[list[bytes]], texts: list[str]) -> list[bytes]:
    return [b"".join(each) for each in zip([b""] * len(texts), *parts, strict=True)]
