"""Keeps a node from dialling more than twice its peers on the grid, whatever it is asked. See journal/bounded-start.md.

A look-up, an erasure or a backup may call every node. The first few that are off the grid get links of their own, and
the rest are called through a corner.
"""

import asyncio
from collections.abc import Container

from shoal.windows.calendar import Calendar

RESERVED_LINKS = 8  # for the calls that must be direct, which go to mates
LEAST_SPARE_LINKS = 6
SPENT_FOR_S = 600.0  # after its dial, even if a link is dropped sooner, as one to a node that has yet to start is


class LinkBudget:
    def __init__(self, name: str, calendar: Calendar) -> None:
        self._name, self._calendar = name, calendar
        self._dialled_at: dict[str, float] = {}

    def corners_for(self, node: str, linked: Container[str]) -> list[str]:
        """The peers through which to call a node that has no link, best first. With none, it may be dialled.

        So it is if the view has both corners away, since the budget must not cut present nodes off from each other.
        """
        page, layout = self._calendar.page, self._calendar.placement()
        here, there = layout.seats.get(self._name), layout.seats.get(node)
        if here is None or there is None or there in (peers := layout.grid.peers(here)):
            return []
        now = asyncio.get_running_loop().time()
        spent = {name: at for name, at in self._dialled_at.items() if name in linked or now < at + SPENT_FOR_S}
        if node in spent or len(spent) < max(len(peers) - RESERVED_LINKS, LEAST_SPARE_LINKS):
            self._dialled_at = spent | {node: now}
            return []
        corners = (layout.names[seat] for seat in (layout.grid.corner(here, there), layout.grid.corner(there, here)))
        return page.best_first(name for name in dict.fromkeys(corners) if name not in page.away)
