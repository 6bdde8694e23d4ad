"""The calls that read: results, queries, counted messages, and the sealed objects behind an audit."""

import logging
import math
from collections.abc import AsyncIterator
from contextlib import aclosing
from functools import partial
from typing import Annotated, Literal

import msgspec
from aiohttp import web

from shoal.node.http.query_rooms import in_rooms_meant
from shoal.node.http.records import Epoch
from shoal.node.http.rooms import ROOMS
from shoal.node.http.web import Refusal, allow, hang_up, json, read_json, read_parameters, reset_if_closed, write
from shoal.node.parts import parts_of
from shoal.refresh import export
from shoal.refresh.archive.entries import Published
from shoal.refresh.listing_memory import ListingMemory
from shoal.refresh.long.schedule import why_none
from shoal.refresh.result import Result, is_long
from shoal.refresh.short_coverage import with_short_coverage
from shoal.runtime.errors import described
from shoal.runtime.terminal import moment
from shoal.windows.seal.listing import listing_of
from shoal.windows.store.objects import MOST_ASKED

routes = web.RouteTableDef()
log = logging.getLogger(__name__)


class Range(msgspec.Struct, forbid_unknown_fields=True):
    """Fractions of a second widen to whole seconds."""

    start: Epoch = msgspec.field(name="from")
    end: Epoch = msgspec.field(name="to")

    def __post_init__(self) -> None:
        if self.start >= self.end:
            asked = f"from {moment(self.start)} to {moment(self.end)}"
            raise Refusal(400, f"the range {asked} is empty or backward; give an end that is after its start")

    @property
    def seconds(self) -> tuple[int, int]:
        return math.floor(self.start), math.ceil(self.end)


class ObjectsAsked(msgspec.Struct, forbid_unknown_fields=True):
    """The answer maps digests to bytes. It has the first few megabytes of those that any node can give."""

    digests: Annotated[
        list[Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$")]], msgspec.Meta(max_length=MOST_ASKED)
    ]
    lane: Annotated[int, msgspec.Meta(ge=0)]
    holders: tuple[str, ...] = ()


class Query(Range):
    """No `rooms` means every room. An integer is read as its digits, as in a record."""

    rooms: tuple[str | int, ...] | None = None
    allow_missing: bool = False
    coverage: Literal["short"] | None = None


class VersionAsked(msgspec.Struct):
    coverage: Literal["short"] | None = None


class Export(Range):
    """With `facts` it also lists joins and parts, and each line's facts. It counts tags, and never shows one."""

    allow_missing: bool = False
    facts: bool = False


async def published(request: web.Request, name: str) -> Published:
    """A version, by its number. `latest` and `long` are read from the ledger every time, so they never go back."""
    archive = parts_of(request).refresher.archive
    if found := await (archive.read_if_kept(int(name)) if name.isdigit() else archive.latest(long=name == "long")):
        return found
    if name == "long":
        raise Refusal(404, why_none(archive.long.head, parts_of(request).keeper.calendar.page))
    if name == "latest":
        raise Refusal(404, "no result has been published yet")
    head = await archive.series_of(version := int(name)).fresh_head()
    why = f"; those from before version {head.oldest} have expired" if 0 < version < head.oldest else ""
    if not is_long(version) and version < head.latest and any(version in run for run in head.runs):
        why = "; it was an interim version, and those are dropped after an hour"
    raise Refusal(404, f"there is no version {name}{why}")


@routes.get("/v1/results/{version:latest|long|[0-9]{1,12}}")
@allow("analyst", "admin")
async def read_result(request: web.Request) -> web.Response:
    encoded = (await published(request, request.match_info["version"])).result
    if not read_parameters(request, VersionAsked).coverage:
        return json(encoded)
    return json(
        with_short_coverage(msgspec.json.decode(encoded, type=Result), parts_of(request).keeper.calendar.settings)
    )


@routes.post("/v1/queries")
@allow("analyst", "admin")
async def run_query(request: web.Request) -> web.Response:
    queries, query = parts_of(request).refresher.queries, await read_json(request, Query)
    answer = partial(queries.answer, *query.seconds, allow_missing=query.allow_missing, is_short=bool(query.coverage))
    async with parts_of(request).refresher.overload.giving_way():
        return json(await in_rooms_meant(request, tuple(map(str, query.rooms or ())), answer))


@routes.get("/v1/messages")
@allow("admin")
async def list_messages(request: web.Request) -> web.StreamResponse:
    asked, rooms = read_parameters(request, Export), request.app[ROOMS]
    with rooms.listings.share() as take, rooms.listing_memory.share() as take_memory:
        take(1)
        async with parts_of(request).refresher.overload.giving_way():  # for as long as a refusal can have a status
            pieces = await _listing(request, asked, ListingMemory(take_memory))
            first = await anext(pieces, None)
        return await stream_lines(request, pieces, first=first)


async def _listing(request: web.Request, asked: Export, memory: ListingMemory) -> AsyncIterator[bytes]:
    parts = parts_of(request)
    scope = await parts.refresher.queries.scope(*asked.seconds, asked.allow_missing)
    lanes = await export.survey(
        parts.keeper.calendar, parts.keeper.objects, parts.refresher.reader, parts.refresher.old_aliases, scope
    )
    # A list has no coverage to name them in, so a missing window that may hold an alias or a late record counts too.
    missing = sum(len(lane.alias_gaps) + sum(each.state == "missing" for each in lane.windows) for lane in lanes)
    await parts.refresher.queries.confirm(scope, 0 if asked.allow_missing else missing)
    settings, objects = parts.keeper.calendar.settings, parts.keeper.objects
    return export.lines(settings, objects, scope, lanes, asked.start, asked.end, memory, asked.facts)


async def stream_lines(
    request: web.Request,
    pieces: AsyncIterator[bytes],
    headers: dict[str, str] | None = None,
    first: bytes | None = None,
) -> web.StreamResponse:
    """Answers with JSON Lines, or whatever the `headers` say, as they come. `first` is a piece already taken."""
    response = web.StreamResponse(headers=headers or {"Content-Type": "application/jsonl"})
    lines = await anext(pieces, None) if first is None else first  # an error up to here has a status of its own
    try:
        reset_if_closed(request, is_on=True)  # HTTP/1.0 has no other way to show that a body is broken
        await response.prepare(request)
        while lines is not None:
            await write(request, response, lines)
            lines = await anext(pieces, None)
        reset_if_closed(request, is_on=False)
    except Exception as error:
        log.warning("A listing was broken off: %s", described(error))
        hang_up(request)  # the status has gone out, so only a broken body can say that the list is short
    return response


@routes.get("/v1/seals")
@allow("admin")
async def list_seals(request: web.Request) -> web.Response:
    keeper, asked = parts_of(request).keeper, read_parameters(request, Range)
    page = await keeper.calendar.refresh()
    body = await listing_of(keeper.seals, page, page.settings.slots(*asked.seconds))
    return web.Response(body=body, content_type="application/json")


@routes.get("/v1/objects/{digest:[0-9a-f]+}")
@allow("admin")
async def read_object(request: web.Request) -> web.Response:
    """Repair may have moved the object since its holders were listed, so their neighbours are asked too."""
    keeper, is_clear = parts_of(request).keeper, parts_of(request).eraser.follower.is_clear
    holders = request.query.get("holders", "").split(",")
    mates = [name for crew in keeper.calendar.placement().crews if set(crew) & set(holders) for name in crew]
    blob = await keeper.objects.fetch(request.match_info["digest"], holders + mates, may_give=is_clear)
    return web.Response(body=blob, content_type="application/octet-stream")


@routes.post("/v1/objects")
@allow("admin")
async def read_objects(request: web.Request) -> web.Response:
    asked, objects = await read_json(request, ObjectsAsked), parts_of(request).keeper.objects
    is_clear = parts_of(request).eraser.follower.is_clear
    async with aclosing(objects.fetch_many(asked.digests, asked.holders, asked.lane, is_clear)) as answers:
        found = await anext(answers, dict[str, bytes]())
    return web.Response(body=msgspec.msgpack.encode(found), content_type="application/vnd.msgpack")
