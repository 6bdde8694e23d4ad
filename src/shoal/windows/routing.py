"""Carries records straight to their window's owner."""

from collections import defaultdict
from collections.abc import Callable, Sequence

from shoal.windows.calendar import Calendar
from shoal.windows.owner import Save
from shoal.windows.ports import Call, Network, Unavailable
from shoal.windows.settings import Window
from shoal.windows.tasks import together
from shoal.windows.waves import Parcels, Unsaved, Waves

MOST_ROUTES = 50_000


class _Leg:
    """One hop. Each window has a list of nodes to try, and goes to the next whenever its fate is unknown."""

    def __init__(
        self, network: Network, call: Callable[[Parcels], Call[Unsaved]], choices: Callable[[Window], Sequence[str]]
    ) -> None:
        self._network, self._call, self._choices = network, call, choices
        self._routes: dict[Window, Sequence[str]] = {}

    async def send(self, parcels: Parcels, turn: int = 0) -> Unsaved:
        if len(self._routes) > MOST_ROUTES:
            self._routes.clear()
        routes, by_node = self._routes, defaultdict[str, Parcels](dict)
        unsaved: Unsaved = {}
        for window, records in parcels.items():
            route = routes.get(window) or routes.setdefault(window, self._choices(window))
            if turn < len(route):
                by_node[route[turn]][window] = records
            else:
                unsaved[window] = "unknown"
                del routes[window]  # it may have been made from a page that did not have the slot yet
        for answer in await together(self._send_to(node, some, turn) for node, some in by_node.items()):
            unsaved |= answer
        return unsaved

    async def _send_to(self, node: str, parcels: Parcels, turn: int) -> Unsaved:
        try:
            unsaved = await self._network.call(node, self._call(parcels))
        except Unavailable:
            return await self.send(parcels, turn + 1)
        if again := {window: parcels[window] for window, why in unsaved.items() if why == "unknown"}:
            closed = {window: why for window, why in unsaved.items() if why == "closed"}
            return closed | await self.send(again, turn + 1)
        return unsaved


class Router:
    def __init__(self, calendar: Calendar, network: Network, gap_s: Callable[[], float]) -> None:
        """With no corner to wait at, a wave may gather for twice as long and be acknowledged as soon."""
        self._calendar = calendar
        self.entering = Waves(_Leg(network, Save, self._owners).send, lambda: 2 * gap_s())

    def _owners(self, window: Window) -> Sequence[str]:
        return self._calendar.layout(window.slot).owners(window)
