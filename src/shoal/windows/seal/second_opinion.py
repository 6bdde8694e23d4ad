"""Second opinions. A node cannot tell its own bad links from a crew's loss, so it asks a mate to try as well."""

from collections.abc import Sequence
from functools import partial

from shoal.runtime.network import Call, Handlers, Network, Unavailable
from shoal.runtime.tasks import first_answer, or_none
from shoal.windows.calendar import Calendar
from shoal.windows.liveness import Liveness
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


class SecondOpinion:
    def __init__(
        self, calendar: Calendar, network: Network, liveness: Liveness, sealer: Sealer, objects: Objects
    ) -> None:
        self.handlers: Handlers = {CanFetch: self._can_fetch, CanRead: self._can_read}
        self._calendar, self._network, self._liveness = calendar, network, liveness
        self._sealer, self._objects = sealer, objects

    async def confirm_loss(self, question: CanFetch | CanRead, what: str) -> bool:
        """Raises Unavailable unless a mate fails at it too. False if this node has no company to ask."""
        if not (mates := self._liveness.company):
            return self._liveness.has_company
        asks = (partial(self._network.call, name, question) for name in mates)
        if await first_answer(asks, WITNESS_PATIENCE_S):
            raise Unavailable(f"another node can read {what}, but this one cannot")
        return True

    async def _can_fetch(self, call: CanFetch) -> bool:
        return await or_none(self._objects.fetch(call.digest, call.holders, call.lane)) is not None

    async def _can_read(self, call: CanRead) -> bool:
        await self._calendar.require(lambda page: call.window.slot <= page.closed, "the slot is not closed")
        if (seal := await or_none(self._sealer.settled(call.window))) is None:
            return False
        copies = [copy for copy in seal.copies if call.with_messages or copy.kind == "aliases"]
        return all([await self._can_fetch(CanFetch(copy.digest, seal.holders, seal.lane)) for copy in copies])
