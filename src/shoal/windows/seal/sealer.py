"""Sealing: fence the crew, store the union of what it has, then write the digest to the ledger.

Every acknowledged record is on two members. Any two members that vouch include one of them. If fewer vouch, all three
are read, and with at most one bad disk among them the record is still there. One member is enough if an absence has
left it with every record (save/absences.py). Rival sealers may get different unions, each with every acknowledged
record, and the ledger keeps the first.

A window whose crew has failed to prove it whole is not fetched again until the crew's word alone would do. Its crew is
asked for that when a node comes or goes, and otherwise only once in a while.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import Once, Signal, first_answer, first_done, first_value, keep_trying, or_none, spawn
from shoal.windows.calendar import Calendar, Page
from shoal.windows.liveness import Probe
from shoal.windows.seal.previews import AsStored, Preview, PreviewPart, PreviewSeries
from shoal.windows.seal.sealing import LAST_INSTALMENTS_S, Sealing
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.seal.testimonies import Unproven, sound_crew
from shoal.windows.seal.union import Union
from shoal.windows.settings import Window
from shoal.windows.store.interface import Disk
from shoal.windows.store.lost import lost_seal
from shoal.windows.store.objects import Objects

OWNER_PATIENCE_S = 8.0
LATE_TIMES, LATE_BY_S = 2, 0.3  # an owner that a refresh waits for, against this node's own sealing
SLOWEST_BYTES_A_SECOND = 8 << 20  # a large window earns its owner more patience, or its mates would seal it too
SMALL_BYTES = 256 << 10
MOST_AT_ONCE = {SMALL_BYTES: 64, 16 << 20: 8, math.inf: 2}  # by a window's bytes. A small one's seal is all waiting
AHEAD_BYTES, AHEAD_EVERY_S = 4 << 20, 1.0
LAST_STRETCH_S = 10.0  # of a window, in which its owner takes in whatever has come
SERIES_KEPT_S = 10.0  # after a window is stored, for a reader that is behind
LEAST_REST_S, MOST_REST_S = 2.0, 120.0  # between tries at an unproven window, while no node comes or goes
UNPROVEN = "the window's crew cannot prove that it has every record"


class Settle(Call[Seal]):
    """Asks a node to seal a closed window, or to say how it was sealed."""

    window: Window


class Draft(Call[Seal]):
    """The same, but answered as soon as the node has stored its union. A rival's seal may yet win."""

    window: Window


class Drafted(NamedTuple):
    """What a closed window's seal will almost surely be. Nothing made from it may be shown before it is confirmed.

    `confirm` gives the ledger's seal, or raises RetryLater if that has other records.
    """

    seal: Seal
    confirm: Callable[[], Awaitable[Seal]]


class _Failure(NamedTuple):
    """This node's last try at a window, which its crew could not prove whole."""

    unheard: set[str]
    nodes: object
    at: float
    rest_s: float


def _nodes_of(page: Page) -> object:
    """It changes when a node starts, goes away, returns or is replaced."""
    return page.epoch, page.roster, page.away


def _differs(nodes: object, page: Page) -> bool:
    return _nodes_of(page) != nodes


class Sealer:
    def __init__(
        self, name: str, calendar: Calendar, network: Messenger, disk: Disk, seals: Seals, objects: Objects
    ) -> None:
        self.sealed = Signal()
        self.handlers: Handlers = {
            Settle: lambda call: self._sealing.run(call.window, partial(self._seal, call.window)),
            Draft: self._draft,
            Preview: self._preview,
            AsStored: self._as_stored,
        }
        self._series = dict[str, PreviewSeries]()
        self._drafts, self._drafted = dict[Window, Seal](), Signal()
        self._name, self._calendar, self._network, self._seals, self._objects = name, calendar, network, seals, objects
        self._sealing, self._tending = Once[Window, Seal](), Once[Window, None]()
        self._disk, self._ahead = disk, dict[Window, Sealing]()
        self._rooms = {most_bytes: asyncio.Semaphore(count) for most_bytes, count in MOST_AT_ONCE.items()}
        self._tended_through: int | None = None
        self._tried_slots: dict[int, int] = {}  # by lane
        self._failures: dict[Window, _Failure] = {}
        seals.is_lost = self.is_lost
        self._making, self._last_made = set[Window](), (LATE_BY_S, math.inf)  # its seconds, and its bytes
        self._newest_begun = -1, 0.0  # the newest slot that this node has begun to seal, and when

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
        windows += (each for each in self._disk.windows() if page.is_sealed(each.slot))  # so that its batches can go
        if self._tended_through is None:
            await self._seals.catch_up_on(windows)
            self.sealed.fire()
        for window in windows:
            if not (self._seals.is_sealed(window) or page.is_unproven(window.slot)):
                self._tending.start(window, partial(self._tend, window))
        self._tended_through = page.closed
        for window in [each for each in self._failures if each.slot < page.alias_floor or page.is_sealed(each.slot)]:
            del self._failures[window]

    async def _tend(self, window: Window) -> None:
        async def is_done() -> bool:
            try:
                return window.slot < self._calendar.page.alias_floor or bool(await self._settled(window))
            except RetryLater:
                if self._standing_failure(window, self._calendar.page.away):
                    return False
                raise

        calendar = self._calendar
        while not await keep_trying(is_done, f"seal lane {window.lane} of slot {window.slot}"):
            _, nodes, _, rest_s = self._failures[window]
            await first_done(calendar.until(partial(_differs, nodes)), timeout_s=rest_s)

    def is_lost(self, window: Window) -> bool:
        """Whether the window lately had no seal, and its whole crew could not prove it. Waiting would not help."""
        return self._standing_failure(window, ()) and not self._seals.is_sealed(window)

    def _standing_failure(self, window: Window, excused: Collection[str]) -> bool:
        """Whether the last try failed although all but the `excused` were heard, and nothing has changed since."""
        if (failure := self._failures.get(window)) is None:
            return False
        is_recent = asyncio.get_running_loop().time() < failure.at + failure.rest_s
        return is_recent and self._had_heard_all(failure, excused)

    def _had_heard_all(self, failure: _Failure, excused: Collection[str] = ()) -> bool:
        awaited = failure.unheard.intersection(self._calendar.urls).difference(excused)
        return not awaited and failure.nodes == _nodes_of(self._calendar.page)

    async def settled(self, window: Window) -> Seal:
        """A closed window's seal. The owner makes it, or else the first node after it that can.

        If none can and the window is written off, a seal whose objects are lost stands for it, and is stored nowhere.
        """
        try:
            return await self._settled(window)
        except RetryLater:
            if not self._calendar.page.is_written_off(window.slot):
                raise
        seal = None if self.is_lost(window) else await self._seals.get(window)
        return seal or replace(lost_seal(window), holders=self._calendar.crew(window))

    async def _settled(self, window: Window) -> Seal:
        if seal := await self._at_hand(window):
            return seal
        seal = self._seals.learn(await self._ask_owners(Settle(window)))
        self.sealed.fire()
        return seal

    async def drafted(self, window: Window, *previews: Awaitable[Drafted]) -> Drafted:
        """If the owner is late, its mates seal the window too. Only the seal is then read, since a draft may lose."""

        async def from_its_owner() -> Drafted | None:
            draft = await self._at_hand(window) or await self._ask_owners(Draft(window))
            return Drafted(draft, partial(self.confirm, draft))

        if drafted := await first_value(*previews, from_its_owner(), self._until_late(window)):
            return drafted
        ways = (partial(self._ask_owners, Settle(window), first) for first in (0, 1))
        seal = self._seals.learn(await first_answer(ways, patience_s=0))
        self.sealed.fire()
        return Drafted(seal, partial(self.confirm, seal))

    async def confirm(self, draft: Seal) -> Seal:
        seal = await self.settled(draft.window)
        if seal.copies != draft.copies:
            raise RetryLater(f"lane {draft.lane} of slot {draft.slot} was sealed by a rival, with other records")
        return seal

    async def _preview(self, call: Preview) -> PreviewPart:
        if call.series:
            return await self._named(call.series).part(call.number)
        window, page = call.window, self._calendar.page
        is_open = window.slot > page.closed and page.was_opened(window.slot) and not page.is_erasing
        if not (is_open and window in self._disk.windows()) or self._calendar.owners(window)[0] != self._name:
            raise RetryLater("this node is not working ahead on the window")
        if window not in self._ahead:
            self._ahead[window] = self._begin(window)
        series = self._ahead[window].series = self._ahead[window].series or PreviewSeries()
        return await self._series.setdefault(series.name, series).part(0)

    async def _as_stored(self, call: AsStored) -> Seal:
        return await self._named(call.series).as_stored()

    def _named(self, series: str) -> PreviewSeries:
        if series not in self._series:
            raise RetryLater("the preview was given up")
        return self._series[series]

    async def _close(self, sealing: Sealing) -> None:
        if sealing.series:
            asyncio.get_running_loop().call_later(SERIES_KEPT_S, self._series.pop, sealing.series.name)
        await sealing.close()

    async def _at_hand(self, window: Window) -> Seal | None:
        if seal := await self._seals.at_hand(window):
            return seal
        return None if self._calendar.page.was_opened(window.slot) else self._seals.of_unopened(window)

    async def _ask_owners(self, call: Settle | Draft, first: int = 0) -> Seal:
        """The others are left out if they could hear no more of the crew than this node has."""
        failure, page = self._failures.get(call.window), self._calendar.page
        is_hopeless = page.is_unproven(call.window.slot) or (failure and self._had_heard_all(failure))
        owners = () if is_hopeless else self._calendar.owners(call.window)[first:]
        nodes = dict.fromkeys((*owners, self._name))
        patience_s = OWNER_PATIENCE_S + self._disk.size(call.window) // SLOWEST_BYTES_A_SECOND
        patience_s *= self._objects.slowness()
        return await first_answer((partial(self._network.call, name, call) for name in nodes), patience_s)

    async def _until_late(self, window: Window) -> None:
        """Against this node's own sealing, and never during that. So if all nodes are slow, no owner is late.

        The lane's first node may have begun on a draft, which a rival's seal would void. So for any other node the
        owner must be silent as well. That node may have been called in long after the close, and counts from then.
        """
        try:
            is_first = self._calendar.crew(window)[0] == self._name
        except RetryLater:  # its whole slot has been sealed, so no owner can be late
            await asyncio.Future[None]()
        now, (slot, begun_at) = asyncio.get_running_loop().time, self._newest_begun
        began = begun_at if slot == window.slot and not is_first else now()
        while True:
            await asyncio.sleep(LATE_BY_S / 3)
            own_s, own_bytes = self._last_made
            late_at = began + LATE_BY_S + LATE_TIMES * own_s * max(self._disk.size(window) / own_bytes, 1)
            if now() >= late_at and all(each.slot != window.slot for each in self._making):
                if is_first:
                    return
                probe = spawn(or_none(self._network.call(self._calendar.owners(window)[0], Probe())))
                if not (await asyncio.wait([probe], timeout=LATE_BY_S + own_s))[0]:
                    return

    async def _draft(self, call: Draft) -> Seal:
        sealing = self._sealing.start(call.window, partial(self._seal, call.window))
        while not sealing.done() and call.window not in self._drafts:
            await first_done(asyncio.shield(sealing), self._drafted.after(self._drafted.count))
        return sealing.result() if sealing.done() else self._drafts[call.window]

    async def _propose(self, draft: Seal, erasure_step: int) -> Seal | None:
        self._drafts[draft.window] = draft
        self._drafted.fire()
        try:
            return await self._seals.propose(draft, erasure_step)
        finally:
            del self._drafts[draft.window]

    async def _seal(self, window: Window) -> Seal:
        await self._calendar.require(lambda page: window.slot <= page.closed, "the slot is not closed")
        async with next(room for most, room in self._rooms.items() if self._disk.size(window) <= most):
            if seal := await self._seals.at_hand(window):
                return seal
            if self.is_lost(window):
                raise RetryLater(UNPROVEN)
            is_unproven = self._calendar.page.is_unproven(window.slot)
            if (is_unproven or not self._is_first_try(window)) and (seal := await self._seals.get(window)):
                return seal
            if window.slot < self._calendar.page.alias_floor or not self._calendar.page.openings.span(window.slot):
                raise RetryLater("the window is not retained")
            nodes = _nodes_of(self._calendar.page)
            try:
                if is_unproven:
                    raise Unproven(UNPROVEN, set())
                if window in self._failures:
                    await sound_crew(self._network, self._calendar.crew(window), window)
                return await self._make_seal(window)
            except Unproven as doubt:
                self._note_failure(window, doubt.unheard, nodes)
                raise

    def _note_failure(self, window: Window, unheard: set[str], nodes: object) -> None:
        """The rests grow, since a member may at first still be finishing a copy that gives it the proof."""
        last, now = self._failures.get(window), asyncio.get_running_loop().time()
        rest_s = min(last.rest_s + 3 * (now - last.at), MOST_REST_S) if last and last.nodes == nodes else LEAST_REST_S
        self._failures[window] = _Failure(unheard, nodes, now, rest_s)

    async def _make_seal(self, window: Window) -> Seal:
        if window in self._ahead and self._ahead[window].is_outdated:
            await self._drop_ahead(window)
        sealing = self._ahead.pop(window, None) or self._begin(window)
        now = asyncio.get_running_loop().time
        began, nbytes = now(), max(self._disk.size(window), SMALL_BYTES)
        self._making.add(window)
        if window.slot > self._newest_begun[0]:
            self._newest_begun = window.slot, began
        try:
            proposal = await sealing.finish()
            self._last_made = now() - began, nbytes
        finally:
            self._making.remove(window)
            await self._close(sealing)
        if seal := await self._propose(proposal, sealing.erasure_step):
            return seal
        raise RetryLater("the window is not retained")

    def _begin(self, window: Window) -> Sealing:
        page = self._calendar.page
        union = Union(window, page.settings, self._disk.scratch)
        return Sealing(self._name, window, union, self._calendar, self._network, self._objects)

    async def work_ahead(self, now: Callable[[], float]) -> None:
        """Begins on each large open window that this node owns, and keeps up with it.

        A replay's close may come at any moment. Only its previewed windows are worked on.
        """
        calendar, taken = self._calendar, Counter[Window]()
        while not calendar.settings.single_use:
            await asyncio.sleep(AHEAD_EVERY_S)
            for window, sealing in list(self._ahead.items()):
                if self._seals.is_sealed(window) or window.slot < calendar.page.closed or sealing.is_outdated:
                    await self._drop_ahead(window)
            taken = Counter({window: size for window, size in taken.items() if window.slot > calendar.page.closed})
            for window in () if calendar.page.is_erasing else self._disk.windows():
                if window.slot <= calendar.page.closed or calendar.owners(window)[0] != self._name:
                    continue
                until_close_s = partial(self._until_close_s, window, now)
                if self._is_due(window, size := self._disk.size(window), taken[window], until_close_s()):
                    taken[window], page = size, calendar.page
                    crew = calendar.crew(window)
                    mates = [name for name in crew if name != self._name and name not in page.avoided]
                    if window not in self._ahead:
                        self._ahead[window] = self._begin(window)
                    try:
                        await self._ahead[window].advance([self._name, *mates], until_close_s)
                    except RetryLater:
                        await self._drop_ahead(window)  # its scratch file failed, and may have taken records with it

    def _is_due(self, window: Window, size: int, taken: int, until_close_s: float) -> bool:
        is_previewed = window in self._ahead and self._ahead[window].series is not None
        if self._calendar.settings.clock is not None:
            return is_previewed and size > taken
        stretch_s = LAST_STRETCH_S if taken else LAST_INSTALMENTS_S if is_previewed else -math.inf
        has_collected = window in self._ahead and self._ahead[window].has_collected(until_close_s)
        return size - taken >= AHEAD_BYTES or until_close_s < stretch_s or has_collected

    def late_bytes_stored(self, window: Window) -> int:
        return self._ahead[window].late_bytes_stored if window in self._ahead else 0

    async def _drop_ahead(self, window: Window) -> None:
        if sealing := self._ahead.pop(window, None):
            await self._close(sealing)

    def _until_close_s(self, window: Window, now: Callable[[], float]) -> float:
        settings = self._calendar.settings
        return (window.slot + 1) * settings.window_s - now() if settings.clock is None else 0.0

    def _is_first_try(self, window: Window) -> bool:
        """When a slot closes, every owner would ask the ledger at once for a seal that is almost never there."""
        closed, owner = self._calendar.page.closed, self._calendar.owners(window)[0]
        is_first = window.slot == closed and owner == self._name and self._tried_slots.get(window.lane) != closed
        if is_first:
            self._tried_slots[window.lane] = closed
        return is_first
