"""Takes links from other nodes, and only while the roster lists them."""

import hmac
from collections.abc import Callable

from aiohttp import web

from shoal.access.gate import LASTING_LEASE_S
from shoal.node.http.connections import Tunnelled
from shoal.node.http.web import Refusal, bearer_of, hang_up
from shoal.node.parts import READINESS, parts_of
from shoal.node.rpc.channel import UPGRADE
from shoal.node.rpc.dialler import PATH
from shoal.node.tls import Shown

PEER_TOKEN = web.AppKey[Callable[[], str]]("peer_token")

routes = web.RouteTableDef()


@routes.get(PATH)
async def serve_peer(request: web.Request) -> web.StreamResponse:
    shown, name = _credentials(request), request.query.get("from", "")
    parts = request.app[READINESS].for_peers or parts_of(request)
    gate, calendar, serial = parts.access.gate, parts.keeper.calendar, shown.serial if shown else ""
    if request.query.get("to") != parts.keeper.name:
        raise Refusal(404, f"this is {parts.keeper.name}")
    await gate.require(LASTING_LEASE_S)
    url = calendar.urls.get(name)
    if url is None or (shown and not shown.is_for(url)) or gate.has_revoked(serial):
        raise Refusal(403, "the roster does not list that node, or its certificate has been revoked")
    guard, recovery = request.app[READINESS].guard, request.query.get("recovery", "0")
    if recovery != str(guard.recovery or 0):
        guard.hear_of(int(recovery) if recovery.isdecimal() else 0)
        raise Refusal(403, "one of these two nodes has a ledger that has been replaced by a recovered one")

    def is_welcome() -> bool:
        return calendar.urls.get(name) == url and gate.holds(LASTING_LEASE_S) and not gate.has_revoked(serial)

    if request.headers.get("Upgrade") != UPGRADE["Upgrade"]:
        raise Refusal(426, "a link must upgrade its connection", UPGRADE)
    answer = web.StreamResponse(status=101, headers=UPGRADE)
    with gate.admitted(is_welcome, lambda: hang_up(request)):
        await answer.prepare(request)
        if request.transport:
            parts.dispatcher.note_caller(name)
            await parts.dispatcher.serve(request.transport)
    return answer


def _credentials(request: web.Request) -> Shown | None:
    """Hosts show certificates. Nodes on one machine have none, and share a secret."""
    if request.secure:
        tunnel = request.protocol
        certificate = tunnel.certificate if isinstance(tunnel, Tunnelled) else request.get_extra_info("peercert")
        if not certificate:
            raise Refusal(403, "a node must show a certificate from the cluster's authority")
        if (shown := Shown.of(certificate)).cluster != request.app[READINESS].cluster:
            raise Refusal(403, "that certificate is of another cluster")
        return shown
    if not (secret := bearer_of(request)) or not hmac.compare_digest(secret, request.app[PEER_TOKEN]()):
        raise Refusal(401, "a node must send the cluster's peer token", {"WWW-Authenticate": "Bearer"})
    return None
