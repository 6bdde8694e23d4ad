"""The call that erases a person."""

import msgspec
from aiohttp import web

from shoal.casework.decisions import Name
from shoal.erasure.service import CannotErase
from shoal.node.http.auditing import BODY, NOTED, note_call
from shoal.node.http.records import Epoch
from shoal.node.http.web import Refusal, allow, json, read_json
from shoal.node.parts import parts_of

BEGUN = 202

routes = web.RouteTableDef()


class WhomToErase(msgspec.Struct, forbid_unknown_fields=True):
    """`name` is any of the person's names or nicks. If several people have held it, `at` is when it was this one's."""

    name: Name
    at: Epoch | None = None


@routes.post("/v1/erasures")
@allow("admin")
async def erase(request: web.Request) -> web.Response:
    """It is audited with its number in place of the body, and also as it begins, since this node may die."""
    parts = parts_of(request)
    try:
        asked = await read_json(request, WhomToErase)
    finally:
        request[BODY] = b""

    async def note_begun(number: int) -> None:
        request[BODY] = msgspec.json.encode({"erasure": number})
        note_call(request, BEGUN)
        request[NOTED] = False
        await parts.access.audit.flush()

    try:
        return json(await parts.eraser.erase(asked.name, asked.at, note_begun))
    except CannotErase as error:
        raise Refusal(409, str(error)) from error
