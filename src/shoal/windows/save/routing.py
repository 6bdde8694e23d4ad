"""Carries records to their window's owner, over the grid.

A large batch takes two hops: along the sender's row, then down the owner's column. That calls each node of the
row, so a small batch goes whole to the row's hub instead. The hub sends what its row gave it down its column, and the
hubs there deliver along their own rows. The columns take turns as hubs, by the clock. A node with a wrong clock picks
another hub, which only costs calls.

Records whose corners do not answer are refused, and their sender tries again. A short cut would have every node dial
every other just when the cluster is starting or overloaded. They leave the grid only once the agreed view has all six
of their corners away, which few windows do. See journal/bounded-start.md.

Nothing is acknowledged by a hop: each waits for the owner's answer and passes it back.
"""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial

from shoal.native.copies import distinct
from shoal.records.sightings import united
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import together
from shoal.runtime.threads import on_a_core
from shoal.windows.calendar import Calendar
from shoal.windows.placement import Roster
from shoal.windows.save.batching import Batcher, Parcels, Unsaved
from shoal.windows.save.convoys import Convoys
from shoal.windows.save.owner import Save, SaveInReserve
from shoal.windows.settings import Window
from shoal.windows.standing import Standings

MOST_ROUTES = 50_000
MOST_POOLED_BYTES = 500_000
FULL_POOL_BYTES = 10 << 20
TURN_GAPS = 2
LEAVING_TURN_LEFT = 0.2  # a batch leaves for its hub so long before the turn ends, to allow for a late timer
LEAST_TURN_LEFT = 0.1
LINGER_GAPS = 0.4
LOOK_AHEAD_S = 1.5
IDLE_AFTER_S = 30.0


class Forward(Call[Unsaved]):
    traffic = "ingest"
    parcels: Parcels


class Gather(Call[Unsaved]):
    """To the hub of the sender's row."""

    traffic = "ingest"
    parcels: Parcels


class Spread(Call[Unsaved]):
    """From a hub, to the hub of the owners' row."""

    traffic = "ingest"
    parcels: Parcels


class _Leg:
    """One hop. Each window has a list of nodes to try, and goes to the next whenever its fate is unknown."""

    def __init__(
        self,
        calendar: Calendar,
        network: Messenger,
        call: Callable[[Parcels], Call[Unsaved]],
        choices: Callable[[Window], Sequence[str]],
    ) -> None:
        self._calendar, self._network, self._call, self._choices = calendar, network, call, choices
        self._routed_by = calendar.page
        self._routes: dict[Window, Sequence[str]] = {}

    async def send(self, parcels: Parcels, turn: int = 0) -> Unsaved:
        if not turn and (len(self._routes) > MOST_ROUTES or self._routed_by is not self._calendar.page):
            self._routes, self._routed_by = {}, self._calendar.page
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
        except RetryLater:
            return await self.send(parcels, turn + 1)
        if again := {window: parcels[window] for window, why in unsaved.items() if why == "unknown"}:
            known = {window: why for window, why in unsaved.items() if window not in again}
            return known | await self.send(again, turn + 1)
        return unsaved


class Router:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        network: Messenger,
        gap_s: Callable[[], float],
        own_gap_s: Callable[[], float],
        wall: Callable[[], float],
        travel_s: Callable[[], float],
        convoys: Convoys,
    ) -> None:
        self._name, self._calendar, self._network, self._gap_s, self._wall = name, calendar, network, gap_s, wall
        self._travel_s, self._busy_until = travel_s, 0.0
        self._to_corners = _Leg(calendar, network, Forward, self._corners)
        self._to_owners = _Leg(calendar, network, Save, self._linked_owners)
        self._linked: tuple[Roster | None, set[str]] = None, set()
        self._ways: dict[tuple[tuple[str, ...], bool], Sequence[str]] = {}  # which outlast slots and pages
        self._ways_by: tuple[int, Standings] | None = None
        self._own_gap_s, self._is_pooling = own_gap_s, False
        self._convoys = convoys
        self.entering = Batcher(
            self._enter,
            lambda: convoys.linger_s() or self._until_leaving_s() or own_gap_s(),
            lambda: convoys.linger_s() or self._until_leaving_s(),
            senders=lambda: convoys.size * convoys.are_running,
        )
        passing = Batcher(
            lambda some: self._unite_for(self._to_owners, some) if self.has_rows() else self._to_owners.send(some),
            lambda: convoys.linger_s() or (own_gap_s() if self.has_rows() else 0),
            convoys.linger_s,
            senders=lambda: len(calendar.placement().grid.feeders(self._seat)),
        )
        to_hubs = _Leg(calendar, network, Spread, lambda window: self._corners(window, column_first=True))
        pooling = Batcher(
            partial(self._unite_for, to_hubs), self._rest_of_turn_s, self._rest_of_turn_s, FULL_POOL_BYTES
        )
        spreading = Batcher(self._spread, gap_s, lambda: LINGER_GAPS * gap_s(), FULL_POOL_BYTES, self.column_size)
        self._batchers = self.entering, passing, pooling, spreading
        self.handlers: Handlers = {
            Forward: lambda call: passing.submit(call.parcels),
            Gather: lambda call: pooling.submit(call.parcels),
            Spread: lambda call: spreading.submit(call.parcels),
        }

    @property
    def backlog(self) -> int:
        return sum(batcher.backlog for batcher in self._batchers)

    async def to_reserves(self, parcels: Parcels, token: str) -> Unsaved:
        """Straight to the owners. It takes a full lane, so these calls are few."""
        calendar = self._calendar
        return await _Leg(calendar, self._network, lambda some: SaveInReserve(some, token), calendar.owners).send(
            parcels
        )

    async def look_ahead(self) -> None:
        """A hub's links are idle between its turns. Sounded ahead, they find a silent node as soon as busy ones."""
        while True:
            await asyncio.sleep(self._rest_of_turn_s() if self.has_rows() else IDLE_AFTER_S)
            if self.has_rows() and asyncio.get_running_loop().time() < self._busy_until:
                layout, hub = self._calendar.placement(), self._hub_seat(LOOK_AHEAD_S)
                is_own_turn = layout.names[hub] == self._name
                for seat in (*layout.grid.feeders(hub), *layout.grid.column(hub)) if is_own_turn else (hub,):
                    self._network.sound(layout.names[seat])

    async def _enter(self, parcels: Parcels) -> Unsaved:
        """A large batch repays its own calls, and would only swamp a hub."""
        parcels = await self._united(parcels)
        is_small = sum(map(len, parcels.values())) <= MOST_POOLED_BYTES
        self._is_pooling = self.has_rows() and is_small and not self._convoys.are_running
        if self._is_pooling:
            self._note_use()
            # A batch that reached a distant hub after its turn would wait there for a whole turn more.
            hub = self._calendar.placement().names[self._hub_seat(self._to_hub_s())]
            if hub not in self._calendar.page.avoided:
                with contextlib.suppress(RetryLater):
                    return await self._network.call(hub, Gather(parcels))
        return await self._to_corners.send(parcels)

    async def _spread(self, parcels: Parcels) -> Unsaved:
        """Most copies of a message meet here."""
        self._note_use()
        parcels = await self._united(parcels)
        return await self._to_owners.send({window: distinct(some) for window, some in parcels.items()})

    async def _unite_for(self, leg: _Leg, parcels: Parcels) -> Unsaved:
        return await leg.send(await self._united(parcels))

    async def _united(self, parcels: Parcels) -> Parcels:
        """Each hop sends a message once, with all the sightings of it that have met there."""
        window_s = self._calendar.settings.window_s
        size = sum(map(len, parcels.values()))
        return await on_a_core(size, lambda: {window: united(some, window_s) for window, some in parcels.items()})

    def _note_use(self) -> None:
        self._busy_until = asyncio.get_running_loop().time() + IDLE_AFTER_S

    def _hub_seat(self, ahead_s: float = 0.0) -> int:
        layout, turn_s = self._calendar.placement(), TURN_GAPS * self._gap_s()
        turn = int((self._wall() + ahead_s) / turn_s + LEAST_TURN_LEFT)
        return layout.grid.corner(layout.seats.get(self._name, 0), turn)

    def _to_hub_s(self) -> float:
        return min(self._travel_s(), self._gap_s())

    @property
    def _seat(self) -> int:
        return self._calendar.placement().seats.get(self._name, 0)

    def column_size(self) -> int:
        return len(self._calendar.placement().grid.column(self._seat))

    def _until_leaving_s(self) -> float:
        """One batch a turn, just in time for its end: an earlier one would only wait at the hub. 0 if none is due."""
        turn_s = TURN_GAPS * self._gap_s()
        if not self._is_pooling or self._own_gap_s() > turn_s:
            return 0.0
        return self._rest_of_turn_s(self._to_hub_s() + LEAVING_TURN_LEFT * turn_s)

    def _rest_of_turn_s(self, ahead_s: float = 0.0) -> float:
        """A turn that is nearly over is passed by, since a batch might not reach its hub in time."""
        turn_s = TURN_GAPS * self._gap_s()
        return turn_s and turn_s * (1 + LEAST_TURN_LEFT - ((self._wall() + ahead_s) / turn_s + LEAST_TURN_LEFT) % 1)

    def has_rows(self) -> bool:
        """On a grid of one row the corner is the owner, which has a batch of its own."""
        grid = self._calendar.placement().grid
        return grid.width < grid.size

    def _linked_names(self) -> set[str]:
        """This node and its peers on the grid."""
        if self._linked[0] is not self._calendar.roster:
            layout = self._calendar.placement()
            peers = layout.grid.peers(layout.seats.get(self._name, 0))
            self._linked = self._calendar.roster, {self._name, *(layout.names[seat] for seat in peers)}
        return self._linked[1]

    def _linked_owners(self, window: Window) -> Sequence[str]:
        """If these fail, the sender goes on to a corner that has a link to the others."""
        linked, owners = self._linked_names(), self._present(self._calendar.owners(window))
        return [name for name in owners if name in linked] or owners

    def _corners(self, window: Window, column_first: bool = False) -> Sequence[str]:
        """The nodes that have links both to this one and to one of the window's owners, in the order to try them.

        Each owner is tried once before any is tried the other way round, since a silent one costs each corner a wait.
        """
        page, key = self._calendar.page, (tuple(self._calendar.owners(window)), column_first)
        if self._ways_by != (page.roster, page.standings) or len(self._ways) > MOST_ROUTES:
            self._ways, self._ways_by = {}, (page.roster, page.standings)
        return self._ways.get(key) or self._ways.setdefault(key, self._ways_to(*key))

    def _ways_to(self, owners: Sequence[str], column_first: bool) -> Sequence[str]:
        layout, owners = self._calendar.placement(), self._present(owners)
        grid, here, ways = layout.grid, layout.seats.get(self._name, 0), list[list[str]]()
        for owner in owners if self.has_rows() else owners[:1]:
            there = layout.seats.get(owner, 0)
            seats = grid.corner(here, there), grid.corner(there, here)
            names = self._calendar.page.best_first(layout.names[seat] for seat in seats[:: -1 if column_first else 1])
            ways.append(names)
        return self._present(dict.fromkeys(itertools.chain(*zip(*ways, strict=True)))) or [self._name]

    def _present(self, names: Iterable[str]) -> list[str]:
        """The best first. A node that is away is not tried at all, since it may be silent."""
        page = self._calendar.page
        return page.best_first(name for name in names if name == self._name or name not in page.away)
