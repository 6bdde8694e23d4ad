"""One window on its way to a seal. Its owner begins while it is open, so that the close leaves only the last batches.

Work that is done ahead decides nothing. It only adds records to the union, and each member is still fenced, and asked
for everything after the last batch that it has shown. If the owner fails, another node starts from nothing.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from shoal.runtime.network import Messenger, RetryLater
from shoal.runtime.tasks import in_thread_if_large, or_none
from shoal.windows.calendar import Calendar
from shoal.windows.placement import quorum
from shoal.windows.save.backlog import storing_s
from shoal.windows.save.crew import Fence, Recall, Testimony
from shoal.windows.save.rerouting import writable_layout
from shoal.windows.seal.contents import Packed, digest_of
from shoal.windows.seal.previews import PreviewSeries
from shoal.windows.seal.seals import LatePart, Seal, as_runs
from shoal.windows.seal.testimonies import hear_crew
from shoal.windows.seal.union import MOST_PARTS, Union
from shoal.windows.settings import Window
from shoal.windows.store.interface import START, Bookmark, Copy
from shoal.windows.store.objects import Objects

T = TypeVar("T")

PUT_BYTES = 8 << 20
STORED_BYTES_A_SECOND = 2 << 20  # of one lane's late records, on a slow core that has several lanes and other work
LEAST_STORED_AHEAD_BYTES = 1 << 20
STORING_SHARE = 2 / 3  # of the time that is left when collecting ends. The rest is for batches that are on their way
INSTALMENT_BYTES, MOST_INSTALMENT_BYTES = 8 << 20, 32 << 20
MOST_INSTALMENTS = 64  # after so many, only full ones are cut
LAST_INSTALMENTS_S = 2.0  # from so long before a slot's end until its close, an instalment has whatever has come


class Sealing:
    """`late_bytes_stored` is how much of the window's late records has been stored ahead.

    It has a `series` once a reader has asked for a preview.
    """

    def __init__(
        self, name: str, window: Window, union: Union, calendar: Calendar, network: Messenger, objects: Objects
    ) -> None:
        self.late_bytes_stored = self._late_bytes_packed = self._bytes_taken = 0
        self._name, self._window, self._union = name, window, union
        self._calendar, self._network, self._objects = calendar, network, objects
        self._crew, self.erasure_step = calendar.crew(window), calendar.page.erasure_step
        self._known, self._bookmarks = frozenset[str](), defaultdict[str, Bookmark](lambda: START)
        self._parts, self._late_slots, self._unsent = list[LatePart](), set[int](), dict[Copy, bytes]()
        self._using_union, self._is_finishing = asyncio.Lock(), False
        self.series: PreviewSeries | None = None
        self._left_uncut, self._is_collecting = 0, bool(storing_s(calendar.settings))

    @property
    def is_outdated(self) -> bool:
        """Whether it may have taken in records that have since been erased."""
        return self.erasure_step != self._calendar.page.erasure_step

    def has_collected(self, until_close_s: float) -> bool:
        """Whether it has a backlog to store, to which no more will be added."""
        is_over = self._is_collecting and until_close_s < STORING_SHARE * storing_s(self._calendar.settings)
        return is_over and self._union.late_bytes >= LEAST_STORED_AHEAD_BYTES

    async def advance(self, members: Sequence[str], until_close_s: Callable[[], float]) -> None:
        """Takes in these members' new batches, and stores late records once they are all there, or time is short."""
        is_live = self._calendar.settings.clock is None
        for name in members:
            while not self._is_finishing:
                call = Recall(self._window, 0, self._known_to(name), self._bookmarks[name])
                if (testimony := await or_none(self._network.call(name, call))) is None:
                    break
                async with self._using_union:
                    if self._is_finishing:
                        return
                    await self._take(testimony.batches)
                    self._bookmarks[name] = testimony.at
                if is_live:
                    await self._store_ahead(until_close_s())
                await self._cut_beyond(INSTALMENT_BYTES)
                if testimony.more is None:
                    break
        if self.has_collected(until_close_s()):
            await self._store_ahead(0.0)
            self._is_collecting = False
        if until_close_s() <= LAST_INSTALMENTS_S and self._union.instalments.count < MOST_INSTALMENTS:
            await self._cut_beyond(0)

    async def _cut_beyond(self, least_bytes: int) -> None:
        async with self._using_union:
            is_due = not self._is_finishing and self._union.uncut_bytes - self._left_uncut > least_bytes
            if is_due and (series := self._going_series()):
                series.add(await self._work(self._union.cut))
                self._left_uncut = self._union.uncut_bytes

    def _going_series(self) -> PreviewSeries | None:
        """It is given up if records come faster than they are cut, or the same messages keep coming back."""
        paid = self._union.instalments
        if self.series and max(self._union.uncut_bytes, 2 * paid.void_bytes - paid.nbytes) > MOST_INSTALMENT_BYTES:
            self.series.end()
        return None if not self.series or self.series.has_ended else self.series

    async def finish(self) -> Seal:
        """Fences the crew, and stores the rest. It may be called only once the slot has closed, and only once."""
        self._is_finishing = True
        async with self._using_union:
            if self._union.has_failed:
                raise RetryLater("the scratch file failed")
            await hear_crew(self._crew, self._fence, self._take, first=self._name)
            return await self._store()

    async def close(self) -> None:
        self._is_finishing = True
        if self.series:
            self.series.end()
        async with self._using_union:
            self._union.close()

    def _known_to(self, name: str) -> frozenset[str]:
        """This node's batches are read first, so its mates need not send them."""
        return frozenset() if name == self._name else self._known

    async def _fence(self, name: str, after: Bookmark) -> Testimony:
        call = Fence(self._window, self._known_to(name), self._bookmarks[name] if after == START else after)
        return await self._network.call(name, call)

    async def _take(self, batches: list[bytes]) -> None:
        if batches:
            kept = map(self._calendar.erased.from_batch, batches)
            self._bytes_taken += sum(map(len, batches))
            self._known |= await self._work(partial(self._union.add, kept, self._known))

    async def _work(self, on_union: Callable[[], T]) -> T:
        return await in_thread_if_large(self._bytes_taken, on_union)

    async def _store_ahead(self, until_close_s: float) -> None:
        """As late as it can, since a message that is sighted again is stored again. It leaves the close some parts."""
        if not await self._send_ahead() or self._is_finishing:
            return
        in_time = STORED_BYTES_A_SECOND * until_close_s * (3 / 4 if self._is_collecting else 1 / 2)
        if self._union.late_bytes < max(in_time, LEAST_STORED_AHEAD_BYTES):
            return
        stretches = self._union.late_stretches(MOST_PARTS // 4)
        if len(self._parts) + len(stretches) > MOST_PARTS * 3 // 4:
            return
        for slots in stretches:
            async with self._using_union:
                if self._is_finishing:
                    return
                await self._pack_late(slots)
            if (self._has_much_unsent or slots is stretches[-1]) and not await self._send_ahead():
                return

    async def _send_ahead(self) -> bool:
        if sending := list(self._unsent.items()):
            if self.is_outdated or not await or_none(self._put(sending, self._crew)):
                return False
            for copy, _ in sending:
                self._unsent.pop(copy, None)
        self.late_bytes_stored = self._late_bytes_packed
        return True

    @property
    def _has_much_unsent(self) -> bool:
        return sum(map(len, self._unsent.values())) >= PUT_BYTES

    def _queue(self, kind: str, blob: bytes) -> str:
        self._unsent[copy := Copy(kind, *self._window, digest_of(blob))] = blob
        return copy.digest

    async def _pack_late(self, slots: list[int]) -> None:
        before = self._union.late_bytes
        if (part := await self._work(partial(self._union.pack_late, slots))).slots:
            self._parts.append(LatePart(part.slots[0], part.slots[-1], part.messages, self._queue("late", part.stored)))
            self._late_slots.update(part.slots)
        self._late_bytes_packed += before - self._union.late_bytes

    async def _send(self, holders: tuple[str, ...]) -> tuple[str, ...]:
        """Those of the holders that take what is unsent, and still have every part. One may have lost its disk."""
        sending, self._unsent = list(self._unsent.items()), {}
        having = [part.digest for part in self._parts]
        return await self._put(sending, holders, having) if sending or having else holders

    async def _put(
        self, objects: list[tuple[Copy, bytes]], nodes: Sequence[str], having: Sequence[str] = ()
    ) -> tuple[str, ...]:
        return await self._objects.store(objects, nodes, having=having, made_at=self.erasure_step)

    def _keepers(self) -> tuple[str, ...]:
        """The crew. If too few of it can still write two copies, the lane's next crew stands in."""
        is_short = len(set(self._crew).difference(self._calendar.page.unusable)) < quorum(self._crew)
        stand_ins = writable_layout(self._calendar).crews[self._window.lane] if is_short else ()
        return tuple(dict.fromkeys((*self._crew, *stand_ins)))

    async def _store(self) -> Seal:
        holders = self._keepers()
        for slots in self._union.late_stretches(MOST_PARTS - len(self._parts)):
            await self._pack_late(slots)
            if self._has_much_unsent:
                holders = await self._send(holders)
        if series := self._going_series():
            instalment, packed = await self._work(self._union.cut_last)
            provisional = self._draft(packed, series.name, holders)
            series.add(instalment, provisional, {copy.digest: blob for copy, blob in self._unsent.items()})
        packed = await self._work(self._union.pack)
        digest = await self._work(partial(digest_of, packed.main))
        if packed.records:
            self._unsent[Copy("messages", *self._window, digest)] = packed.main
        draft = replace(self._draft(packed, digest, holders), holders=await self._send(holders))
        if series:
            series.end(draft)
        return draft

    def _draft(self, packed: Packed, digest: str, holders: tuple[str, ...]) -> Seal:
        aliases = self._queue("aliases", packed.aliases) if packed.aliases else None
        return Seal(
            lane=self._window.lane,
            slot=self._window.slot,
            owner=self._name,
            holders=holders,
            records=packed.records + sum(part.records for part in self._parts),
            digest=digest,
            aliases=aliases,
            late=as_runs(sorted(self._late_slots.union(packed.late))),
            late_alias=packed.late_alias,
            parts=tuple(self._parts),
            alias_bytes=packed.alias_bytes,
        )
