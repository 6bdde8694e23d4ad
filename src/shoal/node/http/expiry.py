"""The calls for messages that no result has counted: listing them, getting them out, and giving them up."""

from collections.abc import AsyncIterator

import msgspec
from aiohttp import web

from shoal.node.http.records import Epoch
from shoal.node.http.results import Range, stream_lines
from shoal.node.http.rooms import ROOMS
from shoal.node.http.web import allow, json, read_json, read_parameters
from shoal.node.parts import parts_of
from shoal.refresh.lead import expiry
from shoal.windows.seal.salvage import holders_of_unproven, salvaged

routes = web.RouteTableDef()


class GiveUp(msgspec.Struct, forbid_unknown_fields=True):
    """The uncounted ranges that end by `give_up` stop holding up expiry."""

    give_up: Epoch


class Salvaged(msgspec.Struct, forbid_unknown_fields=True):
    """The caller has stored what is left of the unsealed windows with these `starts`."""

    starts: list[Epoch]


@routes.get("/v1/expiry")
@allow("admin")
async def show_expiry(request: web.Request) -> web.Response:
    parts = parts_of(request)
    return json(await expiry.described(parts.keeper.calendar, parts.refresher.archive, parts.keeper.seals))


@routes.post("/v1/expiry")
@allow("admin")
async def give_up(request: web.Request) -> web.Response:
    parts, asked = parts_of(request), await read_json(request, GiveUp)
    await expiry.give_up(parts.keeper.calendar, parts.refresher.archive, asked.give_up)
    return json(await expiry.described(parts.keeper.calendar, parts.refresher.archive, parts.keeper.seals))


@routes.post("/v1/salvaged")
@allow("admin")
async def note_salvaged(request: web.Request) -> web.Response:
    parts, asked = parts_of(request), await read_json(request, Salvaged)
    where = parts.keeper.calendar, parts.refresher.archive, parts.keeper.seals
    await expiry.note_salvaged(*where, asked.starts)
    return json(await expiry.described(*where))


@routes.get("/v1/salvage")
@allow("admin")
async def salvage(request: web.Request) -> web.StreamResponse:
    parts, asked = parts_of(request), read_parameters(request, Range)
    keeper, head = parts.keeper, await parts.refresher.archive.fresh_head()
    page = await keeper.calendar.refresh()
    slots = page.settings.slots(*asked.seconds)
    holders = await holders_of_unproven(keeper.calendar, keeper.network, slots)

    async def pieces() -> AsyncIterator[bytes]:
        for window in await expiry.unsealed_windows(head, page, keeper.seals):
            if window.slot in slots:
                async for piece in salvaged(
                    window,
                    holders.get(window, ()),
                    keeper.calendar,
                    keeper.network,
                    keeper.disk,
                    keeper.seals,
                    keeper.objects,
                ):
                    yield piece

    with request.app[ROOMS].listings.share() as take:
        take(1)
        return await stream_lines(request, pieces())
