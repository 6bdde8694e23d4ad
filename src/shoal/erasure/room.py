"""Keeps an erasure within the disks' free room, by having the objects that it has replaced deleted as it goes.

That makes every node read its seals again and replaces the lead, so it is done only when room is short.
"""

import asyncio
import contextlib
import sys
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field

from shoal.refresh.archive.series import Replaced
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.runtime.network import Call, Handlers, RetryLater
from shoal.runtime.tasks import or_none, together
from shoal.windows.erasures import number_at
from shoal.windows.keeper import Keeper
from shoal.windows.placement import quorum
from shoal.windows.store.disk import Store
from shoal.windows.store.interface import Copy
from shoal.windows.store.packing import piece_within
from shoal.windows.store.packs import PACKED_KINDS

PATIENCE_S = 1.0


class SpareBytes(Call[int]):
    """How many more the node's disk can take before it refuses records."""


class ForgetReplaced(Call[list[str]]):
    """Answered with those of the route's nodes that have read their entries again."""

    route: Route


class DropReplaced(Call[bool]):
    """The old objects of the lane's windows that this erasure has rewritten, and those with the `others` as digests."""

    is_patient = True
    lane: int
    erasure: int
    others: list[str]


@dataclass
class _Spent:
    """Of one lane, since room was last made. The `hopeless` nodes were full already, so none is made for them."""

    step: int
    nbytes: int = 0
    others: list[str] = field(default_factory=list)
    hopeless: set[str] = field(default_factory=set)


class ErasureRoom:
    def __init__(
        self,
        keeper: Keeper,
        store: Store,
        clear_memory: Callable[[], Awaitable[None]],
        outlast_lead: Callable[[], Awaitable[None]],
    ) -> None:
        self.handlers: Handlers = {SpareBytes: self._spare, ForgetReplaced: self._forget, DropReplaced: self._drop}
        self._keeper, self._calendar, self._network, self._store = keeper, keeper.calendar, keeper.network, store
        self._clear_memory, self._outlast_lead, self._by_lane = clear_memory, outlast_lead, dict[int, _Spent]()

    def spend(self, lane: int, nbytes: int) -> None:
        self._spent(lane).nbytes += nbytes

    def note_replaced(self, lane: int, copies: Iterable[Copy]) -> None:
        """Their entries no longer name them."""
        self._spent(lane).others += (copy.digest for copy in copies)

    async def is_short(self, lane: int, nbytes: int) -> bool:
        """Whether so many more would bring the erasure to over half of the room that a node had to spare."""
        spent = self._spent(lane)
        if (short := await self._with_less(lane, spent.nbytes + 2 * nbytes)) and not spent.nbytes:
            spent.hopeless = await self._with_less(lane, 0)
        return not (short <= spent.hopeless.union(self._calendar.page.unusable) and self._can_do_without(lane, short))

    async def piece_bytes(self, lane: int) -> int:
        """How much to store at once. A node's other lanes are rewritten at the same time, so they share its room."""
        layout, spare = self._calendar.placement(), await self._spare_in(lane)
        shares = sorted((nbytes // max(len(layout.lanes_of(name)), 1) for name, nbytes in spare.items()), reverse=True)
        needed = shares[: quorum(layout.crews[lane])]  # the crew does without one that is full already
        return piece_within(min([sys.maxsize, *needed, *(each for each in shares if each > 0)]))

    async def make(self, lane: int) -> None:
        """Nothing is deleted while a node may still go by an old entry. Raises RetryLater if the erasure must wait."""
        name, spent = self._keeper.name, self._spent(lane)
        current = await self._network.call(name, ForgetReplaced(Route.from_node(name, self._calendar)))
        if behind := self._calendar.urls.keys() - {*current, *self._calendar.page.away}:
            spent.hopeless = await self._with_less(lane, spent.nbytes)
            if not self._can_do_without(lane, spent.hopeless):
                raise RetryLater(f"it needs room on the disks, and can free none until {min(behind)} is up")
            return
        while True:
            with contextlib.suppress(Replaced):  # another lane may be making room too
                await self._outlast_lead()
                break
        call = DropReplaced(lane, number_at(spent.step), spent.others)
        await together(or_none(self._network.call(each, call)) for each in self._present(lane))
        self._by_lane[lane] = _Spent(spent.step)

    def _spent(self, lane: int) -> _Spent:
        step = self._calendar.page.erasure_step
        if lane not in self._by_lane or self._by_lane[lane].step != step:
            self._by_lane[lane] = _Spent(step)
        return self._by_lane[lane]

    def _present(self, lane: int) -> list[str]:
        crew, away = self._calendar.placement().crews[lane], self._calendar.page.away
        return [name for name in crew if name not in away and not self._network.is_down(name)]

    def _can_do_without(self, lane: int, nodes: set[str]) -> bool:
        crew = self._calendar.placement().crews[lane]
        return len(set(crew) - nodes) >= quorum(crew)

    async def _with_less(self, lane: int, nbytes: int) -> set[str]:
        """Those of the crew that say that they have less to spare."""
        return {name for name, spare in (await self._spare_in(lane)).items() if spare < nbytes}

    async def _spare_in(self, lane: int) -> dict[str, int]:
        async def ask(name: str) -> None:
            with contextlib.suppress(RetryLater, TimeoutError):
                spare[name] = await asyncio.wait_for(self._network.call(name, SpareBytes()), PATIENCE_S)

        spare = dict[str, int]()
        await together(map(ask, self._present(lane)))
        return spare

    async def _spare(self, _: SpareBytes) -> int:
        try:
            return self._store.spare_bytes()
        except OSError as error:
            raise RetryLater(f"the disk failed: {error}") from error

    async def _forget(self, call: ForgetReplaced) -> list[str]:
        async def own() -> list[str]:
            await self._clear_memory()
            return [self._keeper.name]

        rest = ask_the_rest(self._network, call.route, ForgetReplaced, self._calendar.page.away)
        return [name for names in await together([own(), rest]) for name in names]

    async def _drop(self, call: DropReplaced) -> bool:
        """A window is rewritten whole and once, so what its new seal does not name will never be named."""
        page, files = self._calendar.page, self._store.copies()
        seals = await self._keeper.seals.scan(call.lane, range(page.alias_floor, page.closed + 1))
        named = {seal.slot: {copy.digest for copy in seal.copies} for seal in seals if seal.erasure == call.erasure}

        def is_replaced(copy: Copy) -> bool:
            return copy.serial in named and copy.digest not in named[copy.serial]

        loose = [copy for kind in PACKED_KINDS for copy in files.between(kind, call.lane, range(sys.maxsize))]
        for digest in (*call.others, *(copy.digest for copy in loose if is_replaced(copy))):
            await self._store.remove(digest)
        await self._keeper.objects.packer.take_out(call.lane, is_replaced)
        return True
