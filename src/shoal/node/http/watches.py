"""The calls that add, list, read and remove watches. They show anybody's messages, so they need an investigator."""

from aiohttp import web

from shoal.casework.watches.watch import NewWatch
from shoal.node.http.auditing import note_speakers
from shoal.node.http.casework import call_key, refusing
from shoal.node.http.web import Refusal, allow, caller, json, read_json
from shoal.node.parts import parts_of

ONE = "/v1/watches/{watch:w-[0-9a-f]{1,32}}"

routes = web.RouteTableDef()


@routes.get("/v1/watches")
@allow("investigator", "admin")
async def list_watches(request: web.Request) -> web.Response:
    return json(await parts_of(request).casework.watches.listed())


@routes.post("/v1/watches")
@allow("investigator", "admin")
async def add_watch(request: web.Request) -> web.Response:
    asked = await read_json(request, NewWatch)
    with refusing():
        return json(await parts_of(request).casework.watches.add(asked, caller(request), call_key(request)))


@routes.get(ONE)
@allow("investigator", "admin")
async def read_watch(request: web.Request) -> web.Response:
    watches, id = parts_of(request).casework.watches, request.match_info["watch"]
    if (watch := await watches.book.get(id)) is None:
        raise Refusal(404, f"there is no watch {id}")
    record = await watches.record_of(watch)
    note_speakers(request, (each.user for match in record.matches for each in match.messages))
    return json(record)


@routes.delete(ONE)
@allow("investigator", "admin")
async def remove_watch(request: web.Request) -> web.Response:
    watches = parts_of(request).casework.watches
    await watches.remove(request.match_info["watch"], call_key(request))
    return json(await watches.listed())
