"""Brings a cluster that release 0.3.0 or earlier left up to the least format level at which this release runs.

Nodes of those releases cannot work beside this one. So it writes nothing until they have all stopped, and then raises
the level, which keeps them from starting again. Every node runs this as it starts, and any step may be done twice.
"""

import asyncio
import ssl
from collections.abc import Callable

from msgspec.structs import replace

from shoal.ledger.interface import Ledger
from shoal.node.upgrade import LEVEL_HEADER, probe
from shoal.windows.calendar import Calendar
from shoal.windows.levels import LEAST_LEVEL
from shoal.windows.outages import BEAT_EVERY_S, HEARTBEAT_KEY
from shoal.windows.placement import Roster

PROBES_AT_ONCE = 16
POLL_S = 1.0
LISTENS_FOR_S = 2 * BEAT_EVERY_S


async def migrate(
    calendar: Calendar, ledger: Ledger, tls: ssl.SSLContext | None, wait_for: Callable[[str], None]
) -> None:
    """Returns once the cluster is at `LEAST_LEVEL` or above. `wait_for` is told what is in the way."""
    while reason := await _reason_to_wait(calendar, ledger, tls):
        wait_for(reason)
        await asyncio.sleep(POLL_S)
    if calendar.page.level < LEAST_LEVEL:
        await calendar.update(lambda page: replace(page, level=max(page.level, LEAST_LEVEL)))
    if _migrated(calendar.roster).spanning_zones(calendar.page.level) != calendar.roster:
        await calendar.update_roster(_migrated)


def _migrated(roster: Roster) -> Roster:
    """Release 0.1.0 gave no lane to a node that it added."""
    return roster.with_a_lane_each() if roster.arrivals else roster


async def _reason_to_wait(calendar: Calendar, ledger: Ledger, tls: ssl.SSLContext | None) -> str | None:
    """Silent nodes count as stopped, unless the heartbeat shows that some are at work behind a firewall."""
    nodes, is_any_ready = list(calendar.urls.items()), False
    for first in range(0, len(nodes), PROBES_AT_ONCE):
        if await _is_migrated(calendar):
            return None
        asked = nodes[first : first + PROBES_AT_ONCE]
        for (name, _), answer in zip(asked, await asyncio.gather(*(probe(url, tls) for _, url in asked)), strict=True):
            if answer is not None and int(answer.headers.get(LEVEL_HEADER, 0)) < LEAST_LEVEL:
                return f"{name} to stop, since it runs release 0.3.0 or earlier"
            is_any_ready = is_any_ready or (answer is not None and answer.ok)
    if not is_any_ready and await _has_heartbeat(ledger) and not await _is_migrated(calendar):
        return "the nodes of an earlier release to stop; it cannot reach them, but they still write to the ledger"
    return None


async def _is_migrated(calendar: Calendar) -> bool:
    return calendar.page.level >= LEAST_LEVEL or (await calendar.refresh()).level >= LEAST_LEVEL


async def _has_heartbeat(ledger: Ledger) -> bool:
    if before := await ledger.get(HEARTBEAT_KEY):
        await asyncio.sleep(LISTENS_FOR_S)
    return before != await ledger.get(HEARTBEAT_KEY)
