"""Second opinions. A node cannot tell its own bad links from a crew's loss, so it asks a mate to try as well."""

from collections.abc import Sequence
from functools import partial

from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import first_answer, or_none
from shoal.windows.calendar import Calendar
from shoal.windows.liveness import Liveness, Probe
from shoal.windows.seal.open_windows import OpenWindows, Peek
from shoal.windows.seal.sealer import Sealer
from shoal.windows.settings import Window
from shoal.windows.store.objects import Objects

WITNESS_PATIENCE_S = 1.0


class CanFetch(Call[bool]):
    digest: str
    holders: Sequence[str]
    lane: int


class CanRead(Call[bool]):
    """Whether the node can have a closed window sealed, and fetch its aliases and perhaps its messages."""

    window: Window
    with_messages: bool


class CanPeek(Call[bool]):
    peek: Peek


class CanReach(Call[bool]):
    name: str


class SecondOpinion:
    def __init__(
        self,
        calendar: Calendar,
        network: Messenger,
        liveness: Liveness,
        sealer: Sealer,
        objects: Objects,
        open_windows: OpenWindows,
    ) -> None:
        self.handlers: Handlers = {
            CanFetch: self._can_fetch,
            CanRead: self._can_read,
            CanPeek: self._can_peek,
            CanReach: self._can_reach,
        }
        self._calendar, self._network, self._liveness = calendar, network, liveness
        self._sealer, self._objects, self._open_windows = sealer, objects, open_windows

    def is_known_lost(self, window: Window) -> bool:
        """After a failed read: whether the window's crew has said all that it can, so that waiting would not help."""
        return self._sealer.is_lost(window)

    async def confirm_loss(self, question: CanFetch | CanRead | CanPeek, what: str) -> bool:
        """Raises RetryLater unless a mate fails at it too. False if this node has no company to ask."""
        if not (mates := self._liveness.company):
            return self._liveness.has_company
        asks = (partial(self._network.call, name, question) for name in mates)
        if await first_answer(asks, WITNESS_PATIENCE_S):
            raise RetryLater(f"another node can read {what}, but this one cannot")
        return True

    async def is_gone(self, name: str) -> bool | None:
        """Whether a mate cannot reach that node either. None if no mate answers."""
        asks = (partial(self._network.call, mate, CanReach(name)) for mate in self._liveness.company if mate != name)
        if await self._can_reach(CanReach(name)):
            return False
        reached = await or_none(first_answer(asks, WITNESS_PATIENCE_S))
        return None if reached is None else not reached

    async def _can_reach(self, call: CanReach) -> bool:
        return await or_none(self._network.call(call.name, Probe())) is not None

    async def _can_peek(self, call: CanPeek) -> bool:
        try:
            late = await self._open_windows.read(call.peek)
        except RetryLater:
            return False
        return late is not None or await self._can_read(CanRead(call.peek.window, with_messages=True))

    async def _can_fetch(self, call: CanFetch) -> bool:
        return await or_none(self._objects.fetch(call.digest, call.holders, call.lane)) is not None

    async def _can_read(self, call: CanRead) -> bool:
        await self._calendar.require(lambda page: call.window.slot <= page.closed, "the slot is not closed")
        if (seal := await or_none(self._sealer.settled(call.window))) is None:
            return False
        copies = [copy for copy in seal.retained(self._calendar.page) if call.with_messages or copy.kind == "aliases"]
        return all([await self._can_fetch(CanFetch(copy.digest, seal.holders, seal.lane)) for copy in copies])
