"""Lets a query count the late records that wait in windows that are still open.

Waiting for those windows to seal would cost most queries minutes, and refusing would starve them under a trickle of
late records. So the crew is asked as a sealer would ask it, by the same quorum, but is not fenced. A node that asks the
same again is given only what has come since, so each member goes through a window once, however many reads there are.
"""

import asyncio
from collections.abc import Hashable, Iterable
from functools import partial

import msgspec
import numpy as np
from msgspec.structs import astuple, replace

from shoal.native import blobs
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import in_thread_if_large, spawn
from shoal.windows.calendar import Calendar, Page
from shoal.windows.rows import ALIAS_TAG, NOTES_TAG, are_sighted, joined, rows_of, tags_of
from shoal.windows.save.crew import CrewMember, Testimony
from shoal.windows.seal.contents import Contents, records_in, union_of
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.seal.sources import sources_of
from shoal.windows.seal.testimonies import hear_crew
from shoal.windows.seal.union import Distinct
from shoal.windows.settings import Window
from shoal.windows.store.interface import START, Bookmark
from shoal.windows.store.objects import Objects

PEEKED_SHARE = 1 / 12  # of a node's memory. It is more than a query may hold, so the query's own limit is met first
KEPT_SHARE, MOST_KEPT, KEPT_FOR_S = 1 / 128, 64, 150.0  # of memory, and of questions whose answers are kept up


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
    If it `is_cut`, the slot in which the `end` lies gives only the first sightings of its messages before that.
    """

    traffic = "sealing"
    window: Window
    roster: int
    since: int
    end: int
    after: Bookmark = START
    epoch: int = 0
    is_cut: bool = False


def _wanted(blob: bytes, call: Peek, window_s: int) -> bytes:
    rows = rows_of(blob)
    ts, tags = rows["ts"], tags_of(blob, rows)
    is_timely = ((ts >= call.since) | (tags == ALIAS_TAG)) & (ts < call.end)
    starts = ts.astype(np.int64) // window_s * window_s
    is_touched = np.maximum(starts, call.since) < np.minimum(starts + window_s, call.end)
    if call.is_cut:
        is_touched &= (starts + window_s <= call.end) | (is_timely & (tags != NOTES_TAG))
    return joined(blob, rows[np.where(are_sighted(blob, rows) | (tags == NOTES_TAG), is_touched, is_timely)])


def _wanted_batches(call: Peek, window_s: int, batches: list[bytes]) -> list[bytes]:
    late = _wanted(b"".join(map(blobs.unlisted, batches)), call, window_s)
    return [blobs.listed(late)] if late else []


class _Peeked:
    """What a crew has given for one question so far, and how far each member has been read."""

    def __init__(self, window_s: int) -> None:
        self.at, self.batches, self.turn = dict[str, Bookmark](), list[bytes](), asyncio.Lock()
        self.records, self.contents, self.has_news = Distinct(window_s), Contents.of(b""), False
        self.last_begun = self.last_heard = 0  # the numbers of two of the rounds in which the crew is asked

    def settle(self, window_s: int) -> None:
        """Notes are kept even without their messages, which may yet come."""
        ordered, notes = union_of(self.records.taken(), window_s)
        self.contents, self.has_news = Contents.of(ordered), False
        self.records.add(ordered)
        self.records.add(notes)


class OpenWindows:
    def __init__(
        self, calendar: Calendar, network: Messenger, member: CrewMember, seals: Seals, objects: Objects
    ) -> None:
        self.handlers: Handlers = {Peek: self._peek}
        self._calendar, self._network, self._member, self._seals = calendar, network, member, seals
        self._objects, self._most_bytes = objects, memory_limit() * PEEKED_SHARE
        self._peeked = dict[Hashable, _Peeked]()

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
        key = astuple(call), self._calendar.page.erasure_step
        if key not in self._peeked:
            self._peeked[key] = _Peeked(self._calendar.settings.window_s)
            asyncio.get_running_loop().call_later(KEPT_FOR_S, self._peeked.pop, key, None)
        return await asyncio.shield(spawn(self._read_on(call, key, self._peeked[key])))

    def forget(self) -> None:
        """For an erasure."""
        self._peeked.clear()

    async def _read_on(self, call: Peek, key: Hashable, peeked: _Peeked) -> Contents | None:
        """It must not be cancelled, or records would be lost between a member's bookmark and the others.

        Any round that begins after a read has all that the read must. So those who wait for one round share the next.
        """
        has_closed, window_s, begun_before = False, self._calendar.settings.window_s, peeked.last_begun

        async def ask(name: str, _: Bookmark) -> Testimony:
            nonlocal has_closed
            if (testimony := await self._network.call(name, replace(call, after=peeked.at.get(name, START)))) is None:
                has_closed = True
                raise RetryLater("the window has closed")
            peeked.at[name] = testimony.at
            peeked.batches += testimony.batches  # also of a member that answers after the quorum
            return testimony

        async def take(_: object = None) -> None:
            if batches := peeked.batches:
                peeked.batches, peeked.has_news = [], True
                await self._add(peeked.records, b"".join(map(blobs.unlisted, batches)))

        async with peeked.turn:
            if peeked.last_heard > begun_before:
                return peeked.contents
            peeked.last_begun += 1
            try:
                await hear_crew(self._calendar.crew(call.window), ask, take)
                await take()
                if peeked.has_news:
                    await in_thread_if_large(peeked.records.nbytes, partial(peeked.settle, window_s))
            except RetryLater:
                self._peeked.pop(key, None)
                if has_closed:
                    return None
                raise
            peeked.last_heard = peeked.last_begun
        while self._peeked and (len(self._peeked) > MOST_KEPT or self._kept_bytes > memory_limit() * KEPT_SHARE):
            del self._peeked[next(iter(self._peeked))]
        return peeked.contents

    @property
    def _kept_bytes(self) -> int:
        return sum(each.records.nbytes for each in self._peeked.values())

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
        await in_thread_if_large(len(blob) + late.nbytes, lambda: late.add(self._calendar.erased.from_blob(blob)))
        if late.least_bytes > self._most_bytes:
            raise RetryLater("the range has more late records than fit in memory")
