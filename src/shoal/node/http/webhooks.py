"""The calls that add, list and remove webhooks."""

from aiohttp import web
from msgspec.structs import replace

from shoal import compat
from shoal.casework.events.webhook import NewWebhook
from shoal.node.http.casework import call_key
from shoal.node.http.web import Refusal, allow, caller, json, read_json
from shoal.node.parts import parts_of

routes = web.RouteTableDef()


@routes.get("/v1/webhooks")
@allow("admin")
async def list_webhooks(request: web.Request) -> web.Response:
    return json(await parts_of(request).casework.webhooks.listed())


@routes.post("/v1/webhooks")
@allow("admin")
async def add_webhook(request: web.Request) -> web.Response:
    webhooks, asked = parts_of(request).casework.webhooks, await read_json(request, NewWebhook)
    new = sorted(compat.NEW_EVENTS.intersection(asked.events or ()))
    if new and (await parts_of(request).keeper.calendar.refresh()).is_upgrading:
        raise Refusal(409, f"there is no event {new[0]} until the upgrade is finished; see `shoal upgrade`")
    try:
        added = await webhooks.add(asked, caller(request), call_key(request))
    except ValueError as error:
        raise Refusal(400, str(error)) from error
    return json([replace(it, secret=added.secret) if it.id == added.id else it for it in await webhooks.listed()])


@routes.delete("/v1/webhooks/{webhook:[0-9a-f]{1,16}}")
@allow("admin")
async def remove_webhook(request: web.Request) -> web.Response:
    webhooks = parts_of(request).casework.webhooks
    await webhooks.remove(request.match_info["webhook"], call_key(request))
    return json(await webhooks.listed())
