"""The calls that add, list, read and remove benign rules."""

from aiohttp import web
from msgspec.structs import replace

from shoal.casework.events.log import EVENTS_LEVEL
from shoal.casework.readings import refanged
from shoal.casework.rules.rule import BenignRule
from shoal.casework.rules.service import AddedRule, NewRule
from shoal.node.http.casework import call_key, refusing
from shoal.node.http.web import Refusal, allow, caller, json, read_json, require_level
from shoal.node.parts import parts_of
from shoal.search.typed import Meanings

ONE = "/v1/rules/{rule:r-[0-9a-f]{1,32}}"

routes = web.RouteTableDef()


@routes.get("/v1/rules")
@allow("analyst", "admin")
async def list_rules(request: web.Request) -> web.Response:
    return json(await parts_of(request).casework.rules.book.read())


@routes.post("/v1/rules")
@allow("analyst", "admin")
async def add_rule(request: web.Request) -> web.Response:
    asked = await read_json(request, NewRule)
    await require_level(request, EVENTS_LEVEL, "a rule")
    meanings = Meanings(parts_of(request).search)
    asked = replace(asked, links=tuple(map(refanged, asked.links)), rooms=await meanings.rooms(asked.rooms))
    with refusing():
        rule = await parts_of(request).casework.rules.add(asked, caller(request), call_key(request))
    return json(AddedRule.of(rule, asked.links, meanings.notes))


@routes.get(ONE)
@allow("analyst", "admin")
async def read_rule(request: web.Request) -> web.Response:
    return json(await parts_of(request).casework.rules.record_of(await _named(request)))


@routes.delete(ONE)
@allow("analyst", "admin")
async def remove_rule(request: web.Request) -> web.Response:
    return json(await parts_of(request).casework.rules.remove((await _named(request)).id, call_key(request)))


async def _named(request: web.Request) -> BenignRule:
    if (rule := await parts_of(request).casework.rules.book.get(id := request.match_info["rule"])) is None:
        raise Refusal(404, f"there is no rule {id}")
    return rule
