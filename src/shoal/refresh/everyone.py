"""Asks every node a question, passing it along the grid so that no node makes more than a few dozen calls."""

import asyncio
from collections.abc import Callable, Collection, Iterable
from itertools import chain
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from shoal.runtime.grid import Grid
from shoal.runtime.network import Call, Messenger, RetryLater
from shoal.runtime.tasks import or_none, together
from shoal.windows.calendar import Calendar

T = TypeVar("T")

AWAY_PATIENCE_S = 0.25


def branches(grid: Grid, root: int, seats: list[int]) -> list[list[int]]:
    """How the first of these seats passes word to the rest: each branch's first seat passes it on in turn.

    The root tells one seat in each column, and each of those tells its column.
    """
    first, *rest = seats
    columns: dict[int, list[int]] = {}
    for seat in rest:
        columns.setdefault(seat % grid.width, []).append(seat)
    own = columns.pop(first % grid.width, [])
    others = [sorted(column, key=lambda seat: seat != grid.corner(root, seat)) for column in columns.values()]
    return [*others, *([seat] for seat in own)]


class Route(msgspec.Struct, array_like=True):
    """The seats that a question has still to reach, and the node in each. The first seat is the one being asked."""

    names: list[str]
    root: int
    seats: list[int]
    width: int = 0

    @classmethod
    def from_root(cls, names: list[str], root: int, width: int = 0) -> "Route":
        return cls(names, root, [root, *(seat for seat in range(len(names)) if seat != root)], width)

    @classmethod
    def from_node(cls, name: str, calendar: Calendar) -> "Route":
        layout = calendar.placement()
        return cls.from_root(layout.names, layout.seats.get(name, 0), layout.grid.width)

    @property
    def asked(self) -> str:
        return self.names[self.seats[0]]


async def ask_the_rest(
    network: Messenger, route: Route, question: Callable[[Route], Call[list[T]]], away: Collection[str] = ()
) -> list[T]:
    """The answers of the route's other seats, less those that give none. A node in `away` holds nobody up."""

    async def ask_each(parts: Iterable[list[int]]) -> list[T]:
        return list(chain.from_iterable(await together(map(ask, parts))))

    async def ask(seats: list[int]) -> list[T]:
        onward = Route(route.names, route.root, seats, route.width)
        is_away = onward.asked in away
        if is_away and seats[1:]:
            return await ask_each([seats[:1], seats[1:]])
        try:
            async with asyncio.timeout(AWAY_PATIENCE_S if is_away else None):
                return await network.call(onward.asked, question(onward))
        except (RetryLater, TimeoutError):
            return await ask_each([seat] for seat in seats[1:])  # all at once, since more of them may be silent

    return await ask_each(branches(Grid.of(len(route.names), route.width), route.root, route.seats))


async def ask_for_hints(
    network: Messenger, route: Route, question: Callable[[Route], Call[list[T]]], away: Collection[str]
) -> list[T]:
    """As `ask_the_rest`, but no new links are dialled to get round a node that gives no answer."""
    parts = branches(Grid.of(len(route.names), route.width), route.root, route.seats)
    onward = [each for seats in parts if (each := replace(route, seats=seats)).asked not in away]
    answers = await together(or_none(network.call(each.asked, question(each))) for each in onward)
    return [each for answer in answers for each in answer or ()]
