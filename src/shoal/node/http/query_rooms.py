"""Reads the rooms of a query as people type them."""

from collections.abc import Awaitable, Callable

from aiohttp import web

from shoal.node.parts import parts_of
from shoal.refresh.result import Result
from shoal.search.typed import Meanings


async def in_rooms_meant(
    request: web.Request, typed: tuple[str, ...], query: Callable[[tuple[str, ...] | None], Awaitable[Result]]
) -> Result:
    """Only a room that has no message as it was typed is read another way. The result's `rooms` say how."""
    parts, result = parts_of(request), await query(typed or None)
    if not result.rooms:
        return result
    empty = [room for room in typed if not result.rooms.get(room)]
    meant = await Meanings(parts.search).rooms(empty, may_be_lists=False)
    if set(meant) <= set(typed):
        return result
    return await query(tuple(dict.fromkeys([*(room for room in typed if room not in empty), *meant])))
