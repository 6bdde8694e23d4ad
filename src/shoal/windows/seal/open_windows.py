"""Lets a query count the late records that wait in windows that are still open.

Waiting for those windows to seal would cost most queries minutes, and refusing would starve them under a trickle of
late records. So the crew is asked as a sealer would ask it, by the same quorum, but is not fenced.
"""

import asyncio
from collections.abc import Iterable
from functools import partial

import msgspec
import numpy as np

from shoal.native import blobs
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.windows.calendar import Calendar, Page
from shoal.windows.rows import ALIAS_TAG, NOTES_TAG, are_sighted, joined, rows_of, tags_of
from shoal.windows.save.crew import CrewMember, Testimony
from shoal.windows.seal.contents import Contents, records_in
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.seal.sources import sources_of
from shoal.windows.seal.testimonies import hear_crew
from shoal.windows.seal.union import Distinct
from shoal.windows.settings import Window
from shoal.windows.store.interface import START, Bookmark
from shoal.windows.store.objects import Objects

PEEKED_SHARE = 1 / 12  # of a node's memory. It is more than a query may hold, so the query's own limit is met first


class OpenSlots(msgspec.Struct, frozen=True):
    """The slots that were open when a query was asked.

    A node that `roster` has replaced must not answer for them, nor one whose successor had started by `epoch`.
    """

    slots: tuple[int, ...] = ()
    roster: int = 0
    epoch: int = 0

    @classmethod
    def as_of(cls, page: Page, slots: Iterable[int]) -> "OpenSlots":
        return cls(tuple(slots), page.roster, page.epoch)


class Peek(Call[Testimony | None]):
    """A page of the window's records with `since <= ts < end`, and its earlier aliases. None once it has closed.

    A sighted message may have any time of its slot, so those of every slot that the times touch are wanted.
    """

    traffic = "sealing"
    window: Window
    roster: int
    since: int
    end: int
    after: Bookmark = START
    epoch: int = 0


def _wanted(blob: bytes, call: Peek, window_s: int) -> bytes:
    rows = rows_of(blob)
    ts, tags = rows["ts"], tags_of(blob, rows)
    is_timely = ((ts >= call.since) | (tags == ALIAS_TAG)) & (ts < call.end)
    starts = ts.astype(np.int64) // window_s * window_s
    is_touched = np.maximum(starts, call.since) < np.minimum(starts + window_s, call.end)
    return joined(blob, rows[np.where(are_sighted(blob, rows) | (tags == NOTES_TAG), is_touched, is_timely)])


def _wanted_batches(call: Peek, window_s: int, batches: list[bytes]) -> list[bytes]:
    late = _wanted(b"".join(map(blobs.unlisted, batches)), call, window_s)
    return [blobs.listed(late)] if late else []


class OpenWindows:
    def __init__(
        self, calendar: Calendar, network: Messenger, member: CrewMember, seals: Seals, objects: Objects
    ) -> None:
        self.handlers: Handlers = {Peek: self._peek}
        self._calendar, self._network, self._member, self._seals = calendar, network, member, seals
        self._objects, self._most_bytes = objects, memory_limit() * PEEKED_SHARE

    async def _peek(self, call: Peek) -> Testimony | None:
        await self._require_open(call)
        wanted = partial(_wanted_batches, call, self._calendar.settings.window_s)
        testimony = await self._member.testify(call.window, call.after, wanted)
        if call.window.slot <= self._calendar.page.closed or self._seals.is_sealed(call.window):
            return None  # its batches may have been dropped
        return testimony

    async def _require_open(self, call: Peek) -> None:
        def is_as_new(page: Page) -> bool:
            return page.roster >= call.roster and page.epoch >= call.epoch and not page.unopened([call.window.slot])

        await self._calendar.require(is_as_new, "the slot is not open")

    async def read(self, call: Peek) -> Contents | None:
        """Every such record that had been acknowledged. None if the window has closed, and has a seal to read."""
        await self._require_open(call)
        if call.window.slot <= self._calendar.page.closed:
            return None
        crew = self._calendar.crew(call.window)
        late, has_closed = Distinct(self._calendar.settings.window_s), False

        async def ask(name: str, after: Bookmark) -> Testimony:
            nonlocal has_closed
            if (testimony := await self._network.call(name, msgspec.structs.replace(call, after=after))) is None:
                has_closed = True
                raise RetryLater("the window has closed")
            return testimony

        async def take(batches: list[bytes]) -> None:
            await self._add(late, b"".join(map(blobs.unlisted, batches)))

        try:
            await hear_crew(crew, ask, take)
        except RetryLater:
            if has_closed:
                return None
            raise
        return await asyncio.to_thread(lambda: Contents.of(late.ordered()))

    async def read_sealed(self, call: Peek, seal: Seal) -> Contents:
        """What the call would have got, from the objects that its window has since been sealed as."""
        settings = self._calendar.settings
        late, slots = Distinct(settings.window_s), settings.slots(call.since, call.end)
        fetches = [partial(source.fetch, self._objects) for source in sources_of([seal], slots, settings)]
        if seal.aliases and seal.has_late_for(slots):
            fetches.append(partial(self._objects.fetch, seal.aliases, seal.holders, seal.lane))
        for fetch in fetches:
            blob = await asyncio.to_thread(records_in, await fetch())
            await self._add(late, await asyncio.to_thread(_wanted, blob, call, settings.window_s))
        return await asyncio.to_thread(lambda: Contents.of(late.ordered()))

    async def _add(self, late: Distinct, blob: bytes) -> None:
        await asyncio.to_thread(lambda: late.add(self._calendar.erased.from_blob(blob)))
        if late.least_bytes > self._most_bytes:
            raise RetryLater("the range has more late records than fit in memory")
