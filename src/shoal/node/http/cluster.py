"""The calls that operators and other nodes make: health, membership, and the peer link."""

from collections.abc import Callable
from urllib.parse import urlsplit

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST

from shoal.node.http.web import Refusal, allow, json, read_json
from shoal.node.metrics import scrape
from shoal.node.parts import parts_of
from shoal.node.rpc import links
from shoal.node.rpc.channel import MOST_FRAME_BYTES
from shoal.node.survey import cluster_status
from shoal.runtime.network import Unavailable
from shoal.windows.calendar import Calendar
from shoal.windows.placement import Roster
from shoal.windows.settings import Member

PEER_HEARTBEAT_S = 20.0
LINKS_RETURN_S = 1.5 * links.RECONNECT_PAUSE_S
CATCH_UP_WAIT_S = 5.0

routes = web.RouteTableDef()


@routes.get("/healthz")
async def health(request: web.Request) -> web.Response:
    """A node that cannot catch up, because a mate is down, is ready all the same after a while: it can take writes."""
    keeper = parts_of(request).keeper
    if keeper.liveness.uptime_s < (LINKS_RETURN_S if keeper.caught_up.is_set() else CATCH_UP_WAIT_S):
        raise Unavailable("this node is catching up with its crews")
    return json({"ready": True, "node": keeper.name})


@routes.get("/metrics")
@allow("analyst", "admin")
async def metrics(request: web.Request) -> web.Response:
    body = await scrape(parts_of(request))
    return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})


@routes.get("/v1/status")
@allow("analyst", "admin")
async def status(request: web.Request) -> web.Response:
    return json(await cluster_status(parts_of(request)))


@routes.post("/v1/nodes")
@allow("admin")
async def add_node(request: web.Request) -> web.Response:
    calendar, member = parts_of(request).keeper.calendar, await read_json(request, Member)
    if not member.name or "," in member.name or not member.url.startswith(f"{request.scheme}://"):
        raise Refusal(400, f"a node needs a name without commas, and a url that starts with {request.scheme}://")

    def add(roster: Roster) -> Roster:
        for other in roster.members:
            if other.name != member.name and urlsplit(other.url).netloc == urlsplit(member.url).netloc:
                raise ValueError(f"{other.name} already has that address")
        return roster.joined_by(member)

    return await _change_roster(calendar, add)


@routes.delete("/v1/nodes/{name}")
@allow("admin")
async def drain_node(request: web.Request) -> web.Response:
    calendar, name = parts_of(request).keeper.calendar, request.match_info["name"]

    def drain(roster: Roster) -> Roster:
        if all(member.name != name for member in roster.members):
            raise Refusal(404, f"there is no node named {name}")
        return roster.drained_of(name)

    return await _change_roster(calendar, drain)


async def _change_roster(calendar: Calendar, change: Callable[[Roster], Roster]) -> web.Response:
    try:
        await calendar.update_roster(change)
    except ValueError as error:
        raise Refusal(400, str(error)) from error
    return json(calendar.placement().roster)


@routes.get(links.PATH)
@allow("peer")
async def serve_peer(request: web.Request) -> web.WebSocketResponse:
    parts = parts_of(request)
    if request.secure and not request.get_extra_info("peercert"):
        raise Refusal(403, "a node must show a certificate from the cluster's authority")
    if request.query.get("to") != parts.keeper.name:
        raise Refusal(404, f"this is {parts.keeper.name}")
    socket = web.WebSocketResponse(max_msg_size=MOST_FRAME_BYTES, heartbeat=PEER_HEARTBEAT_S, compress=False, timeout=1)
    await socket.prepare(request)
    await parts.dispatcher.serve(socket)
    return socket
