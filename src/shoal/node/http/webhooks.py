"""The calls that add, list and remove webhooks."""

from typing import Annotated

import msgspec
from aiohttp import web
from yarl import URL

from shoal.node.http.web import Refusal, allow, caller, json, read_json
from shoal.node.parts import parts_of

routes = web.RouteTableDef()


class NewWebhook(msgspec.Struct, forbid_unknown_fields=True):
    url: Annotated[str, msgspec.Meta(max_length=2000)]

    def __post_init__(self) -> None:
        url = URL(self.url)
        if url.scheme not in ("http", "https") or not url.host or " " in self.url or not self.url.isprintable():
            raise ValueError("a webhook's URL starts with https:// or http:// and a host, and has no spaces")


@routes.get("/v1/webhooks")
@allow("admin")
async def list_webhooks(request: web.Request) -> web.Response:
    return json(await parts_of(request).webhooks.listed())


@routes.post("/v1/webhooks")
@allow("admin")
async def add_webhook(request: web.Request) -> web.Response:
    webhooks, asked = parts_of(request).webhooks, await read_json(request, NewWebhook)
    try:
        await webhooks.add(asked.url, caller(request))
    except ValueError as error:
        raise Refusal(400, str(error)) from error
    return json(await webhooks.listed())


@routes.delete("/v1/webhooks/{webhook:[0-9a-f]{1,16}}")
@allow("admin")
async def remove_webhook(request: web.Request) -> web.Response:
    webhooks = parts_of(request).webhooks
    await webhooks.remove(request.match_info["webhook"])
    return json(await webhooks.listed())
