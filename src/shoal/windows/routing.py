"""Carries records to their window's owner in two hops: along the sender's row, then down the owner's column.

Nothing is acknowledged by a hop: each waits for the owner's answer and passes it back.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence

from shoal.windows.calendar import Calendar
from shoal.windows.offers import offer_then_send, share_out
from shoal.windows.owner import Offer, Save
from shoal.windows.ports import Call, Handlers, Network, Unavailable
from shoal.windows.settings import Window
from shoal.windows.tasks import together
from shoal.windows.waves import Parcels, Unsaved, Waves

MOST_ROUTES = 50_000


class Forward(Call[Unsaved]):
    traffic = "ingest"
    parcels: Parcels


class ForwardOffer(Call[Unsaved]):
    traffic = "ingest"
    hashes: Parcels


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
            closed = {window: why for window, why in unsaved.items() if why != "unknown"}
            return closed | await self.send(again, turn + 1)
        return unsaved


class Router:
    def __init__(self, name: str, calendar: Calendar, network: Network, gap_s: Callable[[], float]) -> None:
        self._name, self._calendar = name, calendar
        self.entering = Waves(_Leg(network, Forward, self._corners).send, gap_s)
        self.passing = Waves(_Leg(network, Save, self._owners).send, lambda: gap_s() if self._has_rows() else 0)
        self._offers = Waves(_Leg(network, ForwardOffer, self._corners).send, gap_s)
        passing_offers = Waves(_Leg(network, Offer, self._owners).send, lambda: gap_s() if self._has_rows() else 0)
        self.handlers: Handlers = {
            Forward: lambda call: self.passing.submit(call.parcels),
            ForwardOffer: lambda call: share_out(passing_offers, call.hashes),
        }

    async def submit(self, parcels: Parcels) -> Unsaved:
        return await offer_then_send(self._offers, self.entering.submit, parcels)

    def _has_rows(self) -> bool:
        """On a grid of one row the corner is the owner, which has a wave of its own."""
        grid = self._calendar.layout().grid
        return grid.width < grid.size

    def _owners(self, window: Window) -> Sequence[str]:
        return self._calendar.layout(window.slot).owners(window)

    def _corners(self, window: Window) -> Sequence[str]:
        """Row first, then column first, then straight from here."""
        layout = self._calendar.layout()
        here, there = layout.seats.get(self._name, 0), layout.seats.get(self._owners(window)[0], 0)
        corners = (layout.grid.corner(here, there), layout.grid.corner(there, here), here)
        return [layout.names[seat] for seat in dict.fromkeys(corners)]
