"""Asks every node a question, passing it along the grid so that no node makes more than a few dozen calls."""

import asyncio
from collections.abc import Callable
from itertools import chain
from typing import TypeVar

import msgspec

from shoal.refresh.plan import branches
from shoal.windows.keeper import Keeper
from shoal.windows.ports import Call, Unavailable
from shoal.windows.tasks import together

T = TypeVar("T")

AWAY_PATIENCE_S = 0.25


class Route(msgspec.Struct, array_like=True):
    """The seats that a question has still to reach. The first is the one being asked."""

    names: list[str]
    root: int
    seats: list[int]

    @classmethod
    def everywhere(cls, keeper: Keeper) -> "Route":
        layout = keeper.calendar.layout()
        root = layout.seats.get(keeper.name, 0)
        return cls(layout.names, root, [root, *(seat for seat in range(len(layout.names)) if seat != root)])


async def ask_the_rest(keeper: Keeper, route: Route, question: Callable[[Route], Call[list[T]]]) -> list[T]:
    """The answers of the route's other seats, less those that give none. A node marked away holds nobody up."""

    async def ask(seats: list[int]) -> list[T]:
        name = route.names[seats[0]]
        is_away = name in keeper.calendar.page.away
        if is_away and seats[1:]:
            return list(chain.from_iterable(await together([ask(seats[:1]), ask(seats[1:])])))
        try:
            async with asyncio.timeout(AWAY_PATIENCE_S if is_away else None):
                return await keeper.network.call(name, question(Route(route.names, route.root, seats)))
        except (Unavailable, TimeoutError):
            return await ask(seats[1:]) if seats[1:] else []

    return list(chain.from_iterable(await together(map(ask, branches(len(route.names), route.root, route.seats)))))
