"""The calls that give and take access, and the one that reads the audit log."""

import math
import time
from collections.abc import Callable
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import UNSET
from msgspec.structs import replace

from shoal.access import revoked
from shoal.access.calls import MOST_EVENTS, USUAL_EVENTS, ListedToken, NewToken, Revocation, SignOnState
from shoal.access.gate import CUT_OFF, MONITORING_LEASE_S
from shoal.access.sign_on import fetch_keys
from shoal.access.table import NAME, AccessTable, BadChange, SignOn, Token, read_table
from shoal.node.http.casework import call_key
from shoal.node.http.records import Epoch
from shoal.node.http.web import ROLE, Refusal, allow, caller, json, read_json, read_parameters
from shoal.node.parts import parts_of
from shoal.runtime.network import RetryLater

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
    name, now = request.match_info["token"], int(time.time())
    if (token := Token(name, asked.role, asked.sha256, caller(request), now, until=asked.until)).has_expired(now):
        raise Refusal(400, "that token would have expired already; give a later time")
    if token.until:
        await _require_upgraded(request, "tokens cannot expire")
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


@routes.get("/v1/sso")
@allow("admin")
async def read_sign_on(request: web.Request) -> web.Response:
    return json(SignOnState((await read_table(parts_of(request).keeper.ledger))[0].sign_on or None))


@routes.put("/v1/sso")
@allow("admin")
async def set_sign_on(request: web.Request) -> web.Response:
    provider = await read_json(request, SignOn)
    await _require_upgraded(request, "there is no single sign-on")
    try:
        await fetch_keys(provider)
    except RetryLater as error:
        raise Refusal(400, f"nothing was changed: {error}") from error
    await _change(request, lambda table: replace(table, sign_on=provider))
    return json(SignOnState(provider))


@routes.delete("/v1/sso")
@allow("admin")
async def end_sign_on(request: web.Request) -> web.Response:
    await _change(request, lambda table: replace(table, sign_on=UNSET))
    return json(SignOnState(None))


async def _require_upgraded(request: web.Request, lacked: str) -> None:
    """A node of the last release would pass over what it does not know, and drop it with its next change."""
    if (await parts_of(request).keeper.calendar.refresh()).is_upgrading:
        raise Refusal(409, f"{lacked} until the upgrade is finished; see `shoal upgrade`")


@routes.get("/v1/revocations")
@allow("admin")
async def list_revocations(request: web.Request) -> web.Response:
    table, _ = await read_table(parts_of(request).keeper.ledger)
    return json(Revocation(list(table.revoked_certificates)))


@routes.get(revoked.PATH)
async def tell_revocations(request: web.Request) -> web.Response:
    """It takes no token, since a client asks before it trusts any node with one. It never reads the ledger.

    It is answered for as long as status is, since no client could ask for that otherwise.
    """
    if not (gate := parts_of(request).access.gate).holds(MONITORING_LEASE_S):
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
        return await parts_of(request).access.gate.change(change, call_key(request))
    except BadChange as error:
        raise Refusal(400, str(error)) from error


def _listed(table: AccessTable) -> web.Response:
    return json([ListedToken(it.name, it.role, it.by, it.at, it.exposed, it.until) for it in table.tokens])
