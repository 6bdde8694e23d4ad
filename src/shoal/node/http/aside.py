"""A node on the smaller side of a split sends its clients elsewhere, and so does one that has lost the ledger."""

from aiohttp import web

from shoal.access import revoked
from shoal.access.gate import CUT_OFF
from shoal.node.addresses import ASIDE_HEADER
from shoal.node.http.web import Handler, Refusal
from shoal.node.parts import READINESS
from shoal.runtime.network import RetryLater

# These need only the ledger. The operator may need them to replace the others, if those have in truth died.
_STILL_SERVED = "/v1/status", "/v1/nodes", "/v1/tokens", "/v1/revocations", revoked.PATH


@web.middleware
async def unless_aside(request: web.Request, handler: Handler) -> web.StreamResponse:
    parts, path = request.app[READINESS].parts, request.path
    if parts is None or not path.startswith(("/v1/", "/healthz")):
        return await handler(request)
    view = parts.keeper.view
    try:
        if not view.is_aside or path.startswith(_STILL_SERVED):
            response = await handler(request)
            if path == "/v1/status" and parts.keeper.rerouting.is_cut_off():
                response.headers[ASIDE_HEADER] = "1"
            return response
    except RetryLater:
        if not parts.keeper.rerouting.is_cut_off():
            raise
    reason = f"{parts.keeper.name} is cut off from the nodes that carry on, so it stands aside; ask another node"
    raise Refusal(503, reason if view.is_aside else CUT_OFF, {ASIDE_HEADER: "1", "Retry-After": "1"})
