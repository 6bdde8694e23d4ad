"""The calls that try, add, list, read and remove benign rules."""

from aiohttp import web
from msgspec.structs import replace

from shoal.casework.rules.rule import AddedRule, BenignRule, DraftRule, NewRule
from shoal.node.http.casework import call_key, refusing
from shoal.node.http.web import Refusal, allow, caller, json, read_json
from shoal.node.parts import parts_of
from shoal.search.typed import Meanings

ONE = "/v1/rules/{rule:r-[0-9a-f]{1,32}}"

routes = web.RouteTableDef()


@routes.get("/v1/rules")
@allow("analyst", "admin")
async def list_rules(request: web.Request) -> web.Response:
    return json(await parts_of(request).casework.rules.book.read())


async def _read_rule(request: web.Request, shape: type[NewRule]) -> tuple[NewRule, list[str]]:
    """With notes on how its rooms were read."""
    asked, meanings = await read_json(request, shape), Meanings(parts_of(request).search)
    return replace(asked, rooms=await meanings.rooms(asked.rooms)), meanings.notes


@routes.post("/v1/rules/preview")
@allow("analyst", "admin")
async def try_rule(request: web.Request) -> web.Response:
    casework, (asked, notes) = parts_of(request).casework, await _read_rule(request, DraftRule)
    with refusing():
        rule = replace(await casework.rules.drafted(asked, caller(request)), id="")
        return json(await casework.dry_runs.of(rule, AddedRule.of(rule, asked.links, notes).notes or []))


@routes.post("/v1/rules")
@allow("analyst", "admin")
async def add_rule(request: web.Request) -> web.Response:
    asked, notes = await _read_rule(request, NewRule)
    with refusing():
        rule = await parts_of(request).casework.rules.add(asked, caller(request), call_key(request))
    return json(AddedRule.of(rule, asked.links, notes))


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
