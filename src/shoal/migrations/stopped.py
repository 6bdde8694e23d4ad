"""Waits for a cluster that is too old for a rolling upgrade to stop.

Its nodes write formats that this release only reads, so it writes nothing until they have all stopped. The level that
it raises then keeps them from starting again.
"""

import asyncio
import contextlib
import ssl
from collections.abc import Callable

import aiohttp

from shoal.compat import NEWEST_LEVEL, PREVIOUS_LEVEL, PREVIOUS_RELEASE
from shoal.ledger.interface import Ledger
from shoal.windows.calendar import Calendar
from shoal.windows.outages import BEAT_EVERY_S, HEARTBEAT_KEY

LEVEL_HEADER = "Shoal-Level"
PROBES_AT_ONCE = 16
PROBE_S, POLL_S = 3.0, 1.0
LISTENS_FOR_S = 2 * BEAT_EVERY_S
WHY = (
    f"only a cluster whose upgrade to {PREVIOUS_RELEASE} is finished can be upgraded while it runs, so stop every node"
)


def is_required(level: int) -> bool:
    return level < PREVIOUS_LEVEL


async def until_all_are(
    calendar: Calendar, ledger: Ledger, tls: ssl.SSLContext | None, wait_for: Callable[[str], None]
) -> None:
    """Also returns if the old nodes finish their own upgrade, or another node has found them stopped."""
    while reason := await _reason_to_wait(calendar, ledger, tls):
        wait_for(f"{reason}; {WHY}")
        await asyncio.sleep(POLL_S)


async def probe(url: str, tls: ssl.SSLContext | None) -> aiohttp.ClientResponse | None:
    """The status and headers of a node's `/healthz`."""
    with contextlib.suppress(aiohttp.ClientError, OSError):
        async with (
            aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=PROBE_S)) as session,
            session.get(url + "/healthz", ssl=tls or True) as answer,
        ):
            return answer
    return None


async def _reason_to_wait(calendar: Calendar, ledger: Ledger, tls: ssl.SSLContext | None) -> str | None:
    """Silent nodes count as stopped, unless the heartbeat shows that some are at work behind a firewall."""
    nodes = list(calendar.urls.items())
    for first in range(0, len(nodes), PROBES_AT_ONCE):
        if not is_required((await calendar.refresh()).level):
            return None
        asked = nodes[first : first + PROBES_AT_ONCE]
        for (name, _), answer in zip(asked, await asyncio.gather(*(probe(url, tls) for _, url in asked)), strict=True):
            if answer is not None and int(answer.headers.get(LEVEL_HEADER, 0)) < NEWEST_LEVEL:
                return f"{name} to stop, since it runs an earlier release"
    if await _has_heartbeat(ledger) and is_required((await calendar.refresh()).level):
        return "the nodes of an earlier release to stop, which it cannot reach, but which still write to the ledger"
    return None


async def _has_heartbeat(ledger: Ledger) -> bool:
    if before := await ledger.get(HEARTBEAT_KEY):
        await asyncio.sleep(LISTENS_FOR_S)
    return before != await ledger.get(HEARTBEAT_KEY)
