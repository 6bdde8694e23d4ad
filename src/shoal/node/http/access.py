"""The calls that give and take access, and the one that reads the audit log."""

import math
import time
from collections.abc import Callable
from typing import Annotated

import msgspec
from aiohttp import web

from shoal.access import revoked
from shoal.access.calls import MOST_EVENTS, USUAL_EVENTS, ListedToken, NewToken, Revocation
from shoal.access.gate import CUT_OFF, TOKEN_LEASE_S
from shoal.access.table import NAME, AccessTable, BadChange, Token, read_table
from shoal.node.http.records import Epoch
from shoal.node.http.web import ROLE, Refusal, allow, caller, json, read_json, read_parameters, require_level
from shoal.node.parts import parts_of
from shoal.runtime.network import RetryLater

INVESTIGATOR_LEVEL = 5  # a node of release 0.4.0 could not read a table of tokens that has one

routes = web.RouteTableDef()


class AuditAsked(msgspec.Struct, forbid_unknown_fields=True):
    start: Epoch = msgspec.field(name="from", default=0)
    end: Epoch | None = msgspec.field(name="to", default=None)
    name: str | None = None
    limit: Annotated[int, msgspec.Meta(ge=1, le=MOST_EVENTS)] = USUAL_EVENTS


class Caller(msgspec.Struct):
    """The name that this token's verdicts and audit events have, and its role."""

    name: str
    role: str


@routes.get("/v1/me")
@allow("analyst", "admin")
async def read_caller(request: web.Request) -> web.Response:
    return json(Caller(caller(request), request[ROLE]))


@routes.get("/v1/tokens")
@allow("admin")
async def list_tokens(request: web.Request) -> web.Response:
    return _listed((await read_table(parts_of(request).keeper.ledger))[0])


@routes.put(f"/v1/tokens/{{token:{NAME}}}")
@allow("admin")
async def add_token(request: web.Request) -> web.Response:
    asked = await read_json(request, NewToken)
    if asked.role == "investigator":
        await require_level(request, INVESTIGATOR_LEVEL, "an investigator's token")
    token = Token(request.match_info["token"], asked.role, asked.sha256, caller(request), int(time.time()))
    return _listed(await _change(request, lambda table: table.with_token(token)))


@routes.delete(f"/v1/tokens/{{token:{NAME}}}")
@allow("admin")
async def revoke_token(request: web.Request) -> web.Response:
    name = request.match_info["token"]

    def revoke(table: AccessTable) -> AccessTable:
        if not any(token.is_named(name) for token in (*table.tokens, *table.revoked_tokens)):
            raise Refusal(404, f"there is no token named {name}")
        return table.without_token(name)

    return _listed(await _change(request, revoke))


@routes.get("/v1/revocations")
@allow("admin")
async def list_revocations(request: web.Request) -> web.Response:
    table, _ = await read_table(parts_of(request).keeper.ledger)
    return json(Revocation(list(table.revoked_certificates)))


@routes.get(revoked.PATH)
async def tell_revocations(request: web.Request) -> web.Response:
    """It takes no token, since a client asks before it trusts any node with one. It never reads the ledger."""
    if not (gate := parts_of(request).access.gate).holds(TOKEN_LEASE_S):
        raise RetryLater(CUT_OFF)
    return json(Revocation(sorted(gate.revoked_certificates)))


@routes.post("/v1/revocations")
@allow("admin")
async def revoke_certificates(request: web.Request) -> web.Response:
    asked = await read_json(request, Revocation)
    bar = AccessTable.barring_everywhere if asked.members else AccessTable.barring_from_nodes
    await _change(request, lambda table: bar(table, asked.serials))
    return json(asked)


@routes.get("/v1/audit")
@allow("admin")
async def read_audit(request: web.Request) -> web.Response:
    access, asked = parts_of(request).access, read_parameters(request, AuditAsked)
    await access.audit.flush()
    end = math.inf if asked.end is None else asked.end
    return json(await access.log.read(asked.start, end, asked.name, asked.limit))


async def _change(request: web.Request, change: Callable[[AccessTable], AccessTable]) -> AccessTable:
    try:
        return await parts_of(request).access.gate.change(change)
    except BadChange as error:
        raise Refusal(400, str(error)) from error


def _listed(table: AccessTable) -> web.Response:
    return json([ListedToken(each.name, each.role, each.by, each.at, each.exposed) for each in table.tokens])
