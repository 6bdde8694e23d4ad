"""Turns a guarded call into an event of the audit log."""

import re
import time
from collections.abc import Iterable

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec.structs import replace

from shoal.access.audit import in_parts, start_of
from shoal.access.audit_event import Action, Event
from shoal.node.parts import parts_of
from shoal.records.facts import HIDDEN
from shoal.runtime.network import RetryLater

CALLER, BODY, NOTED = web.RequestKey("caller", str), web.RequestKey("body", bytes), web.RequestKey("noted", bool)
_SPEAKERS = web.RequestKey("speakers", list[str])
# They show no user and no message.
UNAUDITED = {
    "/v1/records",
    "/v1/listeners",
    "/v1/watermarks",
    "/v1/status",
    "/v1/me",
    "/metrics",
    "/v1/results",
}
EXPORTS = (
    "/v1/messages",
    "/v1/salvage",
    "/v1/objects",
    "/v1/case",
    "/v1/backup",
    "/v1/people/evidence",
    "/v1/decisions",
)
OF_THE_CLUSTER = ("/v1/expiry", "/v1/upgrade", "/v1/tokens", "/v1/sso")  # they show no user
ERASING = "/v1/erasures"  # whatever its caller adds to the address may be the name
REFUSED = (401, 403)
_TAG = re.compile(rb'("tag"\s*:\s*")(?>(?:[^"\\]++|\\.)*)')


@web.middleware
async def audited(request: web.Request, handler: Handler) -> web.StreamResponse:
    """For a whole answer, which can still be refused here. A stream is audited as its handler begins it."""
    response = await handler(request)
    await audit_answer(request, response)
    return response


def note_speakers(request: web.Request, users: Iterable[str]) -> None:
    """For a call whose address does not say whose messages it shows. Very many take several events."""
    asked = {"asked": start_of(body.decode(errors="replace"))} if (body := request.get(BODY)) else {}
    parts = in_parts(sorted(set(users)))
    request[_SPEAKERS] = [msgspec.json.encode({**asked, "messages_of": each}).decode() for each in parts]


async def audit_answer(request: web.Request, response: web.StreamResponse) -> None:
    """Every answer waits for its event to be in the ledger. If that takes too long, nothing of any user is shown.

    A change has been made by then, so its answer goes out.
    """
    if (event := note_call(request, response.status)) is not None:
        is_logged = await parts_of(request).access.audit.flush()
        shows_users = event.action in ("read", "export") and not request.path.startswith(OF_THE_CLUSTER)
        if not is_logged and shows_users and response.status not in REFUSED:
            raise RetryLater(f"the {event.action} could not be written to the audit log")


def note_call(request: web.Request, status: int | None) -> Event | None:
    """At most once for a call. A read that failed showed nothing, and is left out unless it was refused."""
    if (name := request.get(CALLER)) is None or request.get(NOTED):
        return None
    request[NOTED] = True
    action, resource = _action(request), request.match_info.route.resource
    route, is_read = resource.canonical if resource else request.path, action in ("read", "export")
    shows_nothing = is_read and (route in ("/v1/nodes", "/v1/settings", "/v1/claims") or (status or 0) >= 400)
    if status not in REFUSED and (route in UNAUDITED or shows_nothing):
        return None
    in_bulk = status in REFUSED or route.startswith(
        ("/v1/objects", "/v1/backup/seals")
    )  # so that they are counted, and not listed
    parts, (address, body) = parts_of(request), _without_tags(request)
    event = Event(
        at=round(time.time(), 6),
        name=name,
        action=action,
        call=f"{request.method} {route if in_bulk or route == ERASING else address}",
        detail=start_of(body.decode(errors="replace")),
        status=status,
        node=parts.keeper.name,
        address=request.remote or "",
    )
    for detail in request.get(_SPEAKERS) or [event.detail]:
        parts.access.audit.note(replace(event, detail=detail), in_bulk or is_read, b"" if in_bulk else body)
    return event


def _without_tags(request: web.Request) -> tuple[str, bytes]:
    """Its address and its body. A tag may stand for a person's address, and the log outlasts their erasure."""
    url, body = request.rel_url, request.get(BODY, b"")
    url = url.update_query(tag=HIDDEN) if "tag" in url.query else url
    body = _TAG.sub(rb"\1" + HIDDEN.encode(), body) if request.path == "/v1/watches" else body
    return url.raw_path_qs.encode(errors="replace").decode(), body


def _action(request: web.Request) -> Action:
    only_reads = request.path in ("/v1/queries", "/v1/objects", "/v1/masked") or request.path.endswith("/preview")
    if request.method in ("GET", "HEAD") or only_reads:
        is_export = request.path.startswith(EXPORTS) and request.path != "/v1/cases"
        return "export" if is_export or "format" in request.query else "read"
    return "ruling" if request.path.startswith(("/v1/verdicts", "/v1/releases", "/v1/inclusions")) else "change"
