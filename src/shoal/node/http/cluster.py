"""The calls that operators make: health and membership."""

from collections.abc import Callable
from typing import Any
from urllib.parse import urlsplit

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST

from shoal.access.gate import CUT_OFF, MONITORING_LEASE_S, TOKEN_LEASE_S
from shoal.migrations.running import raise_level
from shoal.node import upgrade
from shoal.node.addresses import Addresses
from shoal.node.http.web import Refusal, allow, json, read_json, read_parameters
from shoal.node.listeners import ListenerReport
from shoal.node.metrics import scrape
from shoal.node.parts import parts_of
from shoal.node.rpc import redials
from shoal.node.survey import cluster_status, survey
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import first_done
from shoal.windows.calendar import Calendar
from shoal.windows.placement import Roster, zones_in_turn
from shoal.windows.settings import Member

LINKS_RETURN_S = 1.5 * redials.FIRST_PAUSE_S
CATCH_UP_WAIT_S = 5.0
MIGRATIONS_WAIT_S = 120.0

Newcomers: Any = Member | list[Member]
routes = web.RouteTableDef()


@routes.get("/healthz")
async def health(request: web.Request) -> web.Response:
    """A node that cannot catch up, because a mate is down, is ready all the same after a while: it can take writes."""
    keeper = parts_of(request).keeper
    if parts_of(request).refresher.churn.is_stopping:
        raise RetryLater("this node is stopping")
    if keeper.liveness.uptime_s < (LINKS_RETURN_S if keeper.caught_up.is_set() else CATCH_UP_WAIT_S):
        raise RetryLater("this node is catching up with its crews")
    if not parts_of(request).access.gate.holds(TOKEN_LEASE_S):
        raise RetryLater(CUT_OFF)
    parts_of(request).eraser.follower.require_caught_up()
    return json({"ready": True, "node": keeper.name})


@routes.get("/metrics")
@allow("metrics", "analyst", "admin", lease_s=MONITORING_LEASE_S)
async def metrics(request: web.Request) -> web.Response:
    body = await scrape(parts_of(request))
    return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})


@routes.get("/v1/status")
@allow("metrics", "analyst", "admin", lease_s=MONITORING_LEASE_S)
async def status(request: web.Request) -> web.Response:
    return json((await survey(parts_of(request))).status)


@routes.post("/v1/listeners")
@allow("relay", "admin")
async def report_hearing(request: web.Request) -> web.Response:
    parts_of(request).listeners.note(report := await read_json(request, ListenerReport))
    return json(report)


@routes.get("/v1/upgrade")
@allow("admin")
async def show_upgrade(request: web.Request) -> web.Response:
    nodes = (await cluster_status(parts := parts_of(request))).nodes
    return json(upgrade.described(parts.keeper.calendar, nodes))


@routes.post("/v1/upgrade")
@allow("admin")
async def finish_upgrade(request: web.Request) -> web.Response:
    nodes = (await cluster_status(parts := parts_of(request))).nodes
    if not upgrade.is_raised((await (calendar := parts.keeper.calendar).refresh()).level, nodes):
        try:
            upgrade.level_for_all(nodes)
        except ValueError as error:
            raise Refusal(409, f"the upgrade cannot be finished: {error}") from error
        await raise_level(calendar)
    await first_done(calendar.until(lambda page: not page.migrations), timeout_s=MIGRATIONS_WAIT_S)
    if calendar.page.migrations:
        raise RetryLater(f"the level is raised, and the migration {calendar.page.migrations[0]} goes on; ask again")
    return json(upgrade.described(calendar, nodes))


class Unless(msgspec.Struct, forbid_unknown_fields=True):
    unless: str = ""


@routes.get("/v1/nodes")
@allow("relay", "metrics", "analyst", "admin")
async def list_nodes(request: web.Request) -> web.Response:
    return json(Addresses.of(parts_of(request).keeper.calendar.roster, read_parameters(request, Unless).unless))


class WhenLeaving(msgspec.Struct, forbid_unknown_fields=True):
    """A host that loses its last node loses its etcd member too, unless it is to `keep_etcd`."""

    keep_etcd: bool = False


@routes.post("/v1/nodes")
@allow("admin")
async def add_node(request: web.Request) -> web.Response:
    calendar, asked = parts_of(request).keeper.calendar, await read_json(request, Newcomers)
    members = asked if isinstance(asked, list) else [asked]
    if any(not each.name or "," in each.name or not each.url.startswith(f"{request.scheme}://") for each in members):
        raise Refusal(400, f"a node needs a name without commas, and a url that starts with {request.scheme}://")

    def add(roster: Roster) -> Roster:
        name_at = {urlsplit(other.url).netloc: other.name for other in roster.members}
        for member in zones_in_turn(members):
            if (there := name_at.setdefault(urlsplit(member.url).netloc, member.name)) != member.name:
                raise ValueError(f"{there} already has that address")
            roster = roster.joined_by(member)
        return roster

    keep_etcd, _ = read_parameters(request, WhenLeaving).keep_etcd, await calendar.refresh()
    for moved in [each for each in members if calendar.urls.get(each.name, each.url) != each.url]:
        await parts_of(request).access.leaving_members.note(moved.name, keep_etcd)
    return await _change_roster(calendar, add)


@routes.delete("/v1/nodes/{name}")
@allow("admin")
async def drain_node(request: web.Request) -> web.Response:
    calendar, name = parts_of(request).keeper.calendar, request.match_info["name"]

    def drain(roster: Roster) -> Roster:
        if all(member.name != name for member in roster.members):
            raise Refusal(404, f"there is no node named {name}")
        return roster.drained_of(name)

    await parts_of(request).access.leaving_members.note(name, read_parameters(request, WhenLeaving).keep_etcd)
    return await _change_roster(calendar, drain)


async def _change_roster(calendar: Calendar, change: Callable[[Roster], Roster]) -> web.Response:
    try:
        await calendar.update_roster(change)
    except ValueError as error:
        raise Refusal(400, str(error)) from error
    return json(calendar.placement().roster)
