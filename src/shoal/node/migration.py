"""Brings a cluster that release 0.3.0 or earlier left up to the least format level at which this release runs.

Nodes of those releases cannot work beside this one. So it writes nothing until they have all stopped, and then raises
the level, which keeps them from starting again. Every node runs this as it starts, and any step may be done twice.
"""

import asyncio
import ssl
from collections.abc import Callable

from msgspec.structs import replace

from shoal.node.upgrade import LEVEL_HEADER, probe
from shoal.windows.calendar import Calendar
from shoal.windows.levels import LEAST_LEVEL
from shoal.windows.placement import Roster

PROBES_AT_ONCE = 16
POLL_S = 1.0


async def migrate(calendar: Calendar, tls: ssl.SSLContext | None, wait_for: Callable[[str], None]) -> None:
    """Returns once the cluster is at `LEAST_LEVEL` or above. `wait_for` is told which node is in the way."""
    while name := await _old_node(calendar, tls):
        wait_for(f"{name} to stop, since it runs release 0.3.0 or earlier")
        await asyncio.sleep(POLL_S)
    if calendar.page.level < LEAST_LEVEL:
        await calendar.update(lambda page: replace(page, level=max(page.level, LEAST_LEVEL)))
    if _migrated(calendar.roster) != calendar.roster:
        await calendar.update_roster(_migrated)


def _migrated(roster: Roster) -> Roster:
    """Release 0.1.0 gave no lane to a node that it added, and none before 0.4.0 chose crews by zone."""
    return (roster.with_a_lane_each() if roster.arrivals else roster).spanning_zones()


async def _old_node(calendar: Calendar, tls: ssl.SSLContext | None) -> str | None:
    """The name of a running node that cannot work at `LEAST_LEVEL`, unless the cluster has reached that level."""
    nodes = list(calendar.urls.items())
    for first in range(0, len(nodes), PROBES_AT_ONCE):
        if calendar.page.level >= LEAST_LEVEL or (await calendar.refresh()).level >= LEAST_LEVEL:
            return None
        asked = nodes[first : first + PROBES_AT_ONCE]
        for (name, _), answer in zip(asked, await asyncio.gather(*(probe(url, tls) for _, url in asked)), strict=True):
            if answer is not None and int(answer.headers.get(LEVEL_HEADER, 0)) < LEAST_LEVEL:
                return name
    return None
