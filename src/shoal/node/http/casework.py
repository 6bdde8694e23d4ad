"""The calls that analysts make: reports and exports, evidence, look-ups, verdicts and the allowlist."""

import asyncio
from collections.abc import Callable
from typing import Annotated, Literal

import msgspec
from aiohttp import web
from msgspec.structs import asdict, replace

from shoal.casework import exports
from shoal.casework.case import Origin
from shoal.casework.decisions import AllowlistChange, BadDecision, Conflict, NewVerdict
from shoal.casework.filters import Filter, Text
from shoal.casework.history import PAGE_VERSIONS
from shoal.casework.report import Report
from shoal.casework.search import Term
from shoal.identity.names import as_shown
from shoal.node.http.records import Epoch
from shoal.node.http.results import Range, published
from shoal.node.http.web import Refusal, allow, caller, json, read_json, read_parameters
from shoal.node.parts import parts_of
from shoal.refresh.result import Result

GROUP_ID = "g-[0-9a-f]{1,32}"
GroupId = Annotated[str, msgspec.Meta(pattern=f"^{GROUP_ID}$")]
Number = Annotated[int, msgspec.Meta(ge=1, lt=10**12)]

FORMATS: dict[str, tuple[str, Callable[[Report], bytes]]] = {
    "json": ("application/json", msgspec.json.encode),
    "csv": ("text/csv; charset=utf-8", exports.as_csv),
    "graphml": ("application/graphml+xml", exports.as_graphml),
}

routes = web.RouteTableDef()


class Source(Filter, kw_only=True):
    """A filter, and a version or a query of a range and maybe some rooms. With neither, the latest version."""

    version: Number | None = None
    start: Epoch | None = msgspec.field(name="from", default=None)
    end: Epoch | None = msgspec.field(name="to", default=None)
    room: tuple[str, ...] = ()
    allow_missing: bool = False

    def __post_init__(self) -> None:
        if (self.start is None) != (self.end is None) or (self.room and self.start is None):
            raise ValueError("a query needs both `from` and `to`")
        if self.range and self.version:  # making the range also checks it
            raise ValueError("give a `version` or a range, not both")

    @property
    def range(self) -> Range | None:
        return None if self.start is None or self.end is None else Range(self.start, self.end)

    @property
    def filter(self) -> Filter:
        return Filter(**{name: getattr(self, name) for name in Filter.__struct_fields__})


class ReportAsked(Source, kw_only=True):
    group: GroupId | None = None
    format: Literal["json", "csv", "graphml"] = "json"


class CaseAsked(Source, kw_only=True):
    group: GroupId


class Revision(msgspec.Struct, forbid_unknown_fields=True):
    """With `seen`, the call is refused unless that is still the `revision` of the group's verdicts."""

    seen: int | None = None


class EvidenceAsked(Source, kw_only=True):
    group: GroupId
    member: Text | None = None


class Paging(msgspec.Struct, forbid_unknown_fields=True):
    before: Number | None = None
    limit: Annotated[int, msgspec.Meta(ge=1, le=PAGE_VERSIONS)] = PAGE_VERSIONS


class LookUp(Paging):
    user: Text | None = None
    keyword: Text | None = None
    group: Text | None = None

    def __post_init__(self) -> None:
        if sum(term is not None for term in (self.user, self.keyword, self.group)) != 1:
            raise ValueError("give exactly one of `user`, `keyword` and `group`")

    @property
    def term(self) -> Term:
        if self.user:
            return Term("user", self.user)
        return Term("keyword", self.keyword) if self.keyword else Term("group", self.group or "")


async def _report(request: web.Request, source: Source, group: str | None) -> Report:
    casework = parts_of(request).casework
    if span := source.range:
        result = await casework.query(*span.seconds, source.room or None, source.allow_missing)
    else:
        result = msgspec.json.decode((await published(request, str(source.version or "latest"))).result, type=Result)
    group = group and await casework.id_in(result, group)
    if group and all(each.id != group for each in result.groups):
        raise Refusal(404, f"{f'version {result.version}' if result.version else 'the query'} has no group {group}")
    return await casework.filtered(await casework.report(result, group), source.filter)


async def _of_one_group(request: web.Request, source: Source, group: str) -> Report:
    """The filter is not applied: a ruling since may have taken the group out of the list in which it was found."""
    report = await _report(request, replace(source, **asdict(Filter())), group)
    if not report.groups:
        raise Refusal(404, f"the allowlist hides {group}")
    return report


def _file(report: Report, body: bytes, content_type: str, ending: str) -> web.Response:
    name = f"shoal-{f'v{report.version}' if report.version else 'query'}{ending}"
    headers = {"Content-Type": content_type, "Content-Disposition": f'attachment; filename="{name}"'}
    return web.Response(body=body, headers=headers)


@routes.get("/v1/report")
@allow("analyst", "admin")
async def read_report(request: web.Request) -> web.Response:
    asked = read_parameters(request, ReportAsked, repeated="room")
    report, (content_type, write) = await _report(request, asked, asked.group), FORMATS[asked.format]
    ending = f"{f'-{asked.group}' if asked.group else ''}.{asked.format}"
    return _file(report, await asyncio.to_thread(write, report), content_type, ending)


@routes.get("/v1/case")
@allow("analyst", "admin")
async def read_case(request: web.Request) -> web.Response:
    asked = read_parameters(request, CaseAsked, repeated="room")
    report = await _of_one_group(request, asked, asked.group)
    origin = Origin(report.version, report.start, report.end, asked.room, asked.allow_missing, asked.filter)
    case = await parts_of(request).casework.case(report, origin)
    body = await asyncio.to_thread(lambda: msgspec.json.format(msgspec.json.encode(case), indent=1))
    return _file(report, body, "application/json", f"-{case.group}-case.json")


@routes.get("/v1/evidence")
@allow("analyst", "admin")
async def read_evidence(request: web.Request) -> web.Response:
    asked = read_parameters(request, EvidenceAsked, repeated="room")
    report, member = await _of_one_group(request, asked, asked.group), asked.member and as_shown(asked.member)
    if member and member not in report.groups[0].members:
        raise Refusal(404, f"that user is not a member of {asked.group}")
    return json(await parts_of(request).casework.inquiry.evidence(report, report.groups[0], asked.room or None, member))


@routes.get("/v1/results")
@allow("analyst", "admin")
async def list_versions(request: web.Request) -> web.Response:
    asked = read_parameters(request, Paging)
    return json(await parts_of(request).casework.history.versions(asked.before, asked.limit))


@routes.get("/v1/lookup")
@allow("analyst", "admin")
async def look_up(request: web.Request) -> web.Response:
    asked = read_parameters(request, LookUp)
    return json(await parts_of(request).casework.history.look_up(asked.term, asked.before, asked.limit))


@routes.get("/v1/verdicts")
@allow("analyst", "admin")
async def list_verdicts(request: web.Request) -> web.Response:
    return json(await parts_of(request).casework.decisions.verdicts())


@routes.get(f"/v1/verdicts/{{group:{GROUP_ID}}}")
@allow("analyst", "admin")
async def read_verdicts(request: web.Request) -> web.Response:
    return json(await parts_of(request).casework.decisions.verdicts_on(request.match_info["group"]))


@routes.put(f"/v1/verdicts/{{group:{GROUP_ID}}}")
@allow("analyst", "admin")
async def give_verdict(request: web.Request) -> web.Response:
    casework, group = parts_of(request).casework, request.match_info["group"]
    verdict = await read_json(request, NewVerdict)
    if not (await casework.decisions.verdicts_on(group)).rulings and not await casework.history.may_have(group):
        raise Refusal(404, f"no retained version has a group {group}; one that only a query found takes no verdict")
    return await _rule(request, verdict)


@routes.delete(f"/v1/verdicts/{{group:{GROUP_ID}}}")
@allow("analyst", "admin")
async def undo_verdict(request: web.Request) -> web.Response:
    return await _rule(request, None)


async def _rule(request: web.Request, verdict: NewVerdict | None) -> web.Response:
    decisions, seen = parts_of(request).casework.decisions, read_parameters(request, Revision).seen
    try:
        return json(await decisions.rule(request.match_info["group"], verdict, caller(request), seen))
    except Conflict as error:
        raise Refusal(409, str(error)) from error
    except BadDecision as error:
        raise Refusal(400, str(error)) from error


@routes.get("/v1/allowlist")
@allow("analyst", "admin")
async def read_allowlist(request: web.Request) -> web.Response:
    return json(await parts_of(request).casework.decisions.allowlist())


@routes.patch("/v1/allowlist")
@allow("analyst", "admin")
async def change_allowlist(request: web.Request) -> web.Response:
    asked = await read_json(request, AllowlistChange)
    try:
        return json(await parts_of(request).casework.change_allowlist(asked, caller(request)))
    except BadDecision as error:
        raise Refusal(400, str(error)) from error
