"""Places the lanes of an old roster by today's rules."""

from shoal.migrations.kinds import Starting
from shoal.windows.placement import Roster


async def spread_lanes(node: Starting) -> None:
    """Release 0.1.0 gave no lane to a node that it added, and releases up to 0.5.0 spread crews over fewer zones."""
    if _spread(node.calendar.roster) != node.calendar.roster:
        await node.calendar.update_roster(_spread)


def _spread(roster: Roster) -> Roster:
    return (roster.with_a_lane_each() if roster.arrivals else roster).spanning_zones()
