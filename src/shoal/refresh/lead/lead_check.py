"""How a stand-in finds out whether the lead is at work.

One that cannot reach the lead has its mates ask too, so a single bad link never takes a result from a working lead.
A lead that has died is silent to all of them at once, so it is replaced no later for that.
"""

import asyncio

from shoal.refresh.setbacks import Setbacks
from shoal.runtime.network import Call, Handlers, Messenger
from shoal.runtime.tasks import or_none, together
from shoal.windows.calendar import Calendar
from shoal.windows.liveness import Liveness

ASK_MATES_AFTER_S = 0.25


class IsLeading(Call[bool]):
    is_patient = True  # or a stand-in behind a silent link would take over from a lead that is at work
    term: int


class AskLead(Call[bool]):
    """Whether the lead tells this node that it is at work. Release 0.4.0 refuses it, which counts as no."""

    lead: str
    term: int


class TakeLead(Call[bool]):
    """The lead asks a node that is less likely to be killed to take over. True once it has. Release 0.5.0 refuses."""


class LeadCheck:
    def __init__(self, calendar: Calendar, network: Messenger, liveness: Liveness, setbacks: Setbacks) -> None:
        self._calendar, self._network, self._liveness, self._setbacks = calendar, network, liveness, setbacks
        self.handlers: Handlers = {AskLead: self._ask_for_a_mate}

    async def is_at_work(self, lead: str, term: int) -> bool:
        """A lead that is away has stood back, or will once it hears of that."""
        if lead in self._calendar.page.away:
            return False
        asking = asyncio.ensure_future(self._ask(lead, term))
        hearsay = asyncio.ensure_future(self._ask_through_mates(lead, term, asking))
        try:
            if (answer := await asking) is None and not (answer := await hearsay):
                self._setbacks.note_lost(lead, asyncio.get_running_loop().time())
            return bool(answer)
        finally:
            hearsay.cancel()

    async def _ask(self, lead: str, term: int) -> bool | None:
        return await or_none(self._network.call(lead, IsLeading(term)))

    async def _ask_through_mates(self, lead: str, term: int, asking: asyncio.Future[bool | None]) -> bool:
        await asyncio.wait([asking], timeout=ASK_MATES_AFTER_S)
        mates = (name for name in self._liveness.company if name != lead)
        return any(await together(or_none(self._network.call(name, AskLead(lead, term))) for name in mates))

    async def _ask_for_a_mate(self, call: AskLead) -> bool:
        return bool(await self._ask(call.lead, call.term))
