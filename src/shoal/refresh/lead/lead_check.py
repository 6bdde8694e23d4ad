"""How a stand-in finds out whether the lead is at work.

One that cannot reach the lead has its mates ask too, so a single bad link never takes a result from a working lead.
A lead that has died is silent to all of them at once, so it is replaced no later for that.
"""

import asyncio

from shoal.runtime.network import Call, Handlers, Messenger
from shoal.runtime.tasks import or_none, spawn
from shoal.windows.liveness import Liveness

ASK_MATES_AFTER_S = 0.25


class IsLeading(Call[bool]):
    is_patient = True  # or a stand-in behind a silent link would take over from a lead that is at work
    term: int


class AskLead(Call[bool]):
    """Whether the lead tells this node that it is at work."""

    lead: str
    term: int


class LeadCheck:
    def __init__(self, network: Messenger, liveness: Liveness) -> None:
        self._network, self._liveness = network, liveness
        self.handlers: Handlers = {AskLead: self._ask_for_a_mate}

    async def is_at_work(self, lead: str, term: int) -> bool:
        """By the lead's own answer, or the first mate's that has heard it say so."""
        asking = [own := spawn(self._ask(lead, term))]
        try:
            await asyncio.wait(asking, timeout=ASK_MATES_AFTER_S)
            if not own.done() or own.result() is None:
                mates = (name for name in self._liveness.company if name != lead)
                asking += (spawn(or_none(self._network.call(name, AskLead(lead, term)))) for name in mates)
            for answer in asyncio.as_completed(asking):
                if await answer:
                    return True
                if own.done() and own.result() is not None:
                    return bool(own.result())
            return False
        finally:
            for task in asking:
                task.cancel()

    async def _ask(self, lead: str, term: int) -> bool | None:
        return await or_none(self._network.call(lead, IsLeading(term)))

    async def _ask_for_a_mate(self, call: AskLead) -> bool:
        return bool(await self._ask(call.lead, call.term))
