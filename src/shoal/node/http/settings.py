"""The calls that show and change the cluster's settings."""

from aiohttp import web

from shoal.node.http.web import Refusal, allow, json, read_json
from shoal.node.parts import parts_of
from shoal.windows.retuning import NewTiming, ShownSettings, retuned

routes = web.RouteTableDef()


@routes.get("/v1/settings")
@allow("analyst", "admin")
async def show_settings(request: web.Request) -> web.Response:
    return json(ShownSettings.of(await parts_of(request).keeper.calendar.refresh()))


@routes.patch("/v1/settings")
@allow("admin")
async def change_settings(request: web.Request) -> web.Response:
    asked = await read_json(request, NewTiming)
    try:
        page = await parts_of(request).keeper.calendar.update(lambda page: retuned(page, asked))
    except ValueError as error:
        raise Refusal(400, str(error)) from error
    return json(ShownSettings.of(page))
