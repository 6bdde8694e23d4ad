"""Decides which of two machines is a node, when a host has been rebuilt or copied: the one at its address.

Its peers say which that is. A machine's own view proves nothing, since its name may resolve to itself.
"""

import asyncio
import ssl
from collections.abc import Callable

from shoal.migrations.stopped import probe
from shoal.node import upgrade
from shoal.node.rpc.links import Links
from shoal.runtime.network import Call, Handlers
from shoal.runtime.tasks import first_done, keep_trying, or_none
from shoal.windows.calendar import Calendar

PEERS_ASKED = 4
POLL_S = 1.0


class Reaches(Call[bool]):
    """Whether this run of the node is what answers at its address."""

    name: str
    run: str


def handlers(calendar: Calendar, tls: ssl.SSLContext | None) -> Handlers:
    async def reaches(call: Reaches) -> bool:
        await calendar.refresh()  # the name may have only just moved
        answer = await probe(calendar.urls[call.name], tls) if call.name in calendar.urls else None
        return answer is not None and answer.headers.get(upgrade.RUN_HEADER) == call.run

    return {Reaches: reaches}


async def until_reached(name: str, calendar: Calendar, links: Links, say: Callable[[str], None]) -> None:
    """Unless no peer answers at all. If that stops the rightful node, it starts again and asks them itself."""

    async def ask() -> None:
        was_denied = False
        while True:
            peers = calendar.page.best_first(each for each in calendar.placement().ring_from(name) if each != name)
            asking = [
                asyncio.ensure_future(or_none(links.call(each, Reaches(name, upgrade.RUN))))
                for each in peers[:PEERS_ASKED]
            ]
            try:
                for answer in asyncio.as_completed(asking):
                    if is_reached := await answer:
                        return
                    was_denied |= is_reached is not None
            finally:
                for task in asking:
                    task.cancel()
            if not was_denied:
                return
            say("its address to lead to this machine, since its peers reach another there, or none")
            await asyncio.sleep(POLL_S)
            await keep_trying(calendar.refresh, "read the ledger")

    await first_done(ask(), links.watch())
