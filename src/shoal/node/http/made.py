"""The calls that make a group, and the one that lists the surges which a group may be made of."""

from typing import TypeVar

import msgspec
from aiohttp import web
from msgspec.structs import replace

from shoal.casework.made.answers import MADE_ID, GroupSource, NewGroup
from shoal.casework.report import report_of
from shoal.node.http.auditing import BODY, note_speakers
from shoal.node.http.casework import Number, refusing
from shoal.node.http.results import published
from shoal.node.http.search import SearchParameters, admitted
from shoal.node.http.verdicts import MOST_VERDICT_BYTES
from shoal.node.http.web import Refusal, allow, caller, json, may_search, read_json, read_parameters
from shoal.node.parts import parts_of
from shoal.records.facts import HIDDEN
from shoal.refresh.result import Result

T = TypeVar("T")

routes = web.RouteTableDef()


class SurgesAsked(msgspec.Struct, forbid_unknown_fields=True):
    """By default, the latest version's."""

    version: Number | None = None


async def _version(request: web.Request, number: int | None) -> Result:
    return msgspec.json.decode((await published(request, str(number or "latest"))).result, type=Result)


async def _read(request: web.Request, shape: type[T]) -> T:
    """The audit log gets nothing of a body that is refused, since that may have a tag."""
    try:
        return await read_json(request, shape, MOST_VERDICT_BYTES)
    finally:
        request[BODY] = b""


def _checked(request: web.Request, source: GroupSource, **more: object) -> None:
    request[BODY] = msgspec.json.encode({**more, "source": replace(source, tag=source.tag and HIDDEN)})
    if source.kind == "search" and not may_search(request):
        raise Refusal(403, "a group from a search needs a token of the investigator or admin role")
    SearchParameters(source.q).asked()


async def _version_of(request: web.Request, source: GroupSource) -> Result | None:
    return await _version(request, source.version) if source.kind in ("near_miss", "surge") else None


@routes.post("/v1/made-groups/preview")
@allow("analyst", "admin")
async def preview_group(request: web.Request) -> web.Response:
    _checked(request, source := await _read(request, GroupSource))
    async with admitted(request) as parts:
        with refusing():
            version = await _version_of(request, source)
            draft = await parts.maker.draft(source, version, with_samples=may_search(request))
    if speakers := [each.name for each in draft.people if each.sample]:
        note_speakers(request, speakers)
    return json(draft)


@routes.put(f"/v1/made-groups/{{made:{MADE_ID}}}")
@allow("analyst", "admin")
async def make_group(request: web.Request) -> web.Response:
    new, id, by = await _read(request, NewGroup), request.match_info["made"], caller(request)
    _checked(request, new.source, members=len(new.members), reason=new.reason, by=new.by)
    async with admitted(request) as parts:
        with refusing():
            ended, group = parts.casework.cases.erasures_ended, await parts.maker.repeat_of(id, new)
            return json(group or await parts.maker.make(id, new, await _version_of(request, new.source), by, ended))


@routes.get("/v1/surges")
@allow("analyst", "admin")
async def list_surges(request: web.Request) -> web.Response:
    casework, result = (
        parts_of(request).casework,
        await _version(request, read_parameters(request, SurgesAsked).version),
    )
    report = report_of(replace(result, groups=[]), await casework.decisions.allowlist(), ())
    listed = await casework.surges.listed(report, with_samples=may_search(request))
    if speakers := [said.user for surge in listed.surges for said in surge.samples or ()]:
        note_speakers(request, speakers)
    return json(listed)
