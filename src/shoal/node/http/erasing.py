"""The calls that erase a person, and that take erased names out of a client's own texts."""

import asyncio
from typing import Annotated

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


class TextsToMask(msgspec.Struct, forbid_unknown_fields=True):
    """The `texts` have no name from the first `since` erasures, which is what `Shoal-Erasures` said when they began."""

    texts: list[str]
    since: Annotated[int, msgspec.Meta(ge=0)]


@routes.post("/v1/masked")
@allow("analyst", "admin")
async def mask_texts(request: web.Request) -> web.Response:
    """A text is emptied if it may have a name whose hash the cluster has dropped. The audit log gets no text."""
    try:
        asked = await read_json(request, TextsToMask)
    finally:
        request[BODY] = b""
    parts = parts_of(request)
    erased, ended = parts.keeper.calendar.erased, parts.casework.cases.erasures_ended
    if not {each.number for each in erased.each}.issuperset(range(asked.since + 1, ended + 1)):
        return json([""] * len(asked.texts))
    return json(await asyncio.to_thread(lambda: list(map(erased.from_text, asked.texts))))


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
