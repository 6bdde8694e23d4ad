"""Sealing: fence the crew, store the union of what it has, then write the digest to the ledger.

Every acknowledged record is on two members. Any two members that vouch include one of them. If fewer vouch, all three
are read, and with at most one bad disk among them the record is still there. Rival sealers may get different unions,
each with every acknowledged record, and the ledger keeps the first.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from functools import partial

from shoal.runtime.network import Call, Handlers, Network, Unavailable
from shoal.runtime.tasks import Once, Signal, first_answer, first_done, keep_trying
from shoal.windows.calendar import Calendar
from shoal.windows.save.crew import Fence, Testimony
from shoal.windows.seal.contents import digest_of
from shoal.windows.seal.seals import LATE_PARTS_LEVEL, LatePart, Seal, Seals, as_runs
from shoal.windows.seal.testimonies import hear_crew
from shoal.windows.seal.union import Union
from shoal.windows.settings import Window
from shoal.windows.store.interface import Bookmark, Copy, Disk
from shoal.windows.store.objects import Objects

OWNER_PATIENCE_S = 8.0
SLOWEST_BYTES_A_SECOND = 8 << 20  # a large window earns its owner more patience, or its mates would seal it too
MOST_AT_ONCE = 8
LARGE_BYTES, MOST_LARGE_AT_ONCE = 16 << 20, 2
PUT_BYTES = 8 << 20


class Settle(Call[Seal]):
    """Asks a node to seal a closed window, or to say how it was sealed."""

    window: Window


class Draft(Call[Seal]):
    """The same, but answered as soon as the node has stored its union. A rival's seal may yet win."""

    window: Window


class Sealer:
    def __init__(
        self, name: str, calendar: Calendar, network: Network, disk: Disk, seals: Seals, objects: Objects
    ) -> None:
        self.sealed = Signal()
        self.handlers: Handlers = {
            Settle: lambda call: self._sealing.run(call.window, partial(self._seal, call.window)),
            Draft: self._draft,
        }
        self._drafts, self._drafted = dict[Window, Seal](), Signal()
        self._name, self._calendar, self._network, self._seals, self._objects = name, calendar, network, seals, objects
        self._sealing, self._tending = Once[Window, Seal](), Once[Window, None]()
        self._disk = disk
        self._room, self._room_for_large = asyncio.Semaphore(MOST_AT_ONCE), asyncio.Semaphore(MOST_LARGE_AT_ONCE)
        self._tended_through: int | None = None
        self._tried_slots: dict[int, int] = {}  # by lane

    async def run(self) -> None:
        """Sees to it that every window that this node crews is sealed once its slot closes."""
        while True:
            seen = self._calendar.changed.count
            await keep_trying(self._tend_closed_slots, "read the seals")
            await self._calendar.changed.after(seen)

    async def _tend_closed_slots(self) -> None:
        page = self._calendar.page
        first = page.alias_floor if self._tended_through is None else self._tended_through + 1
        windows = self._calendar.crewed_by(self._name, first, page.closed + 1)
        if self._tended_through is None:
            await self._seals.catch_up_on(windows)
            self.sealed.fire()
        for window in windows:
            if window not in self._seals.known:
                self._tending.start(window, partial(self._tend, window))
        self._tended_through = page.closed

    async def _tend(self, window: Window) -> None:
        async def step() -> None:
            if window.slot >= self._calendar.page.alias_floor:
                await self.settled(window)

        await keep_trying(step, f"seal lane {window.lane} of slot {window.slot}")

    async def settled(self, window: Window) -> Seal:
        """A closed window's seal. The owner makes it, or else the first node after it that can."""
        if seal := self._at_hand(window):
            return seal
        seal = self._seals.learn(await self._ask_owners(Settle(window)))
        self.sealed.fire()
        return seal

    async def drafted(self, window: Window) -> Seal:
        """What a closed window's seal will almost surely be. Nothing made from it may be shown before `confirm`."""
        return self._at_hand(window) or await self._ask_owners(Draft(window))

    async def confirm(self, draft: Seal) -> None:
        """Raises Unavailable unless the ledger has sealed the same records."""
        seal = await self.settled(draft.window)
        if seal.copies != draft.copies:
            raise Unavailable(f"lane {draft.lane} of slot {draft.slot} was sealed by a rival, with other records")

    def _at_hand(self, window: Window) -> Seal | None:
        if seal := self._seals.known.get(window):
            return seal
        return None if self._calendar.page.span(window.slot) else self._seals.of_unopened(window)

    async def _ask_owners(self, call: Settle | Draft) -> Seal:
        nodes = dict.fromkeys((*self._calendar.owners(call.window), self._name))
        patience_s = OWNER_PATIENCE_S + self._disk.size(call.window) // SLOWEST_BYTES_A_SECOND
        return await first_answer((partial(self._network.call, name, call) for name in nodes), patience_s)

    async def _draft(self, call: Draft) -> Seal:
        sealing = self._sealing.start(call.window, partial(self._seal, call.window))
        while not sealing.done() and call.window not in self._drafts:
            await first_done(asyncio.shield(sealing), self._drafted.after(self._drafted.count))
        return sealing.result() if sealing.done() else self._drafts[call.window]

    async def _propose(self, draft: Seal) -> Seal | None:
        self._drafts[draft.window] = draft
        self._drafted.fire()
        try:
            return await self._seals.propose(draft)
        finally:
            del self._drafts[draft.window]

    async def _seal(self, window: Window) -> Seal:
        await self._calendar.require(lambda page: window.slot <= page.closed, "the slot is not closed")
        async with self._room_for_large if self._disk.size(window) > LARGE_BYTES else self._room:
            if seal := self._seals.known.get(window):
                return seal
            if not self._is_first_try(window) and (seal := await self._seals.get(window)):
                return seal
            if window.slot < self._calendar.page.alias_floor or self._calendar.page.span(window.slot) is None:
                raise Unavailable("the window is not retained")
            crew = self._calendar.placement(window.slot).crews[window.lane]
            page = self._calendar.page
            union = Union(window, page.settings, self._disk.scratch, late_apart=page.level >= LATE_PARTS_LEVEL)
            with contextlib.closing(union):
                await self._recover(window, crew, union)
                proposal = await self._store(window, union, crew)
            if seal := await self._propose(proposal):
                return seal
            raise Unavailable("the window is not retained")

    def _is_first_try(self, window: Window) -> bool:
        """When a slot closes, every owner would ask the ledger at once for a seal that is almost never there."""
        closed, owner = self._calendar.page.closed, self._calendar.owners(window)[0]
        is_first = window.slot == closed and owner == self._name and self._tried_slots.get(window.lane) != closed
        if is_first:
            self._tried_slots[window.lane] = closed
        return is_first

    async def _recover(self, window: Window, crew: Sequence[str], union: Union) -> None:
        """Gives the union every acknowledged record. This node's batches go first, so its mates need not send them."""

        known = frozenset[str]()

        async def ask(name: str, after: Bookmark) -> Testimony:
            return await self._network.call(name, Fence(window, frozenset() if name == self._name else known, after))

        async def take(batches: list[bytes]) -> None:
            nonlocal known
            known |= await asyncio.to_thread(union.add, map(self._calendar.erased.from_batch, batches), known)

        await hear_crew(crew, ask, take, first=self._name)

    async def _store(self, window: Window, union: Union, crew: Sequence[str]) -> Seal:
        """Objects are sent as they are made. The holders are the nodes that have taken them all."""
        holders, unsent = tuple(crew), list[tuple[Copy, bytes]]()

        def queued(kind: str, blob: bytes) -> str:
            unsent.append((Copy(kind, *window, digest_of(blob)), blob))
            return unsent[-1][0].digest

        parts, late = list[LatePart](), list[int]()
        for slots in union.late_stretches():
            if (part := await asyncio.to_thread(union.pack_late, slots)).slots:
                parts.append(LatePart(part.slots[0], part.slots[-1], part.messages, queued("late", part.stored)))
                late += part.slots
            if sum(len(blob) for _, blob in unsent) >= PUT_BYTES:
                holders, unsent = await self._objects.store(unsent, holders), []
        packed = await asyncio.to_thread(union.pack)
        digest = queued("messages", packed.main) if packed.records else digest_of(packed.main)
        aliases = queued("aliases", packed.aliases) if packed.aliases else None
        return Seal(
            lane=window.lane,
            slot=window.slot,
            owner=self._name,
            holders=await self._objects.store(unsent, holders) if unsent else holders,
            records=packed.records + sum(part.records for part in parts),
            digest=digest,
            aliases=aliases,
            late=as_runs([*late, *packed.late]),
            late_alias=packed.late_alias,
            parts=tuple(parts),
            alias_bytes=packed.alias_bytes,
        )
