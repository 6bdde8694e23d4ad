"""The calls that analysts make: reports and exports, evidence, look-ups and the allowlist."""

import asyncio
import contextlib
import io
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from typing import Annotated, Literal, TypeVar

import msgspec
import xxhash
from aiohttp import web
from msgspec.structs import replace

from shoal.casework import exports
from shoal.casework.basis import Basis
from shoal.casework.case import CaseFile, KeptCase, Origin
from shoal.casework.case_json import case_in_pieces
from shoal.casework.decisions import AllowlistChange, BadDecision, Conflict
from shoal.casework.evidence_answer import Evidence
from shoal.casework.filters import Filter, Text
from shoal.casework.history import AFTER_EVERY_LONG, PAGE_VERSIONS
from shoal.casework.made.answers import is_made
from shoal.casework.report import Report, fingerprint, shows_messages
from shoal.casework.term import Term
from shoal.casework.verdicts.answers import GROUP_ID, GroupId
from shoal.casework.verdicts.deciding import Found, NobodyKnown
from shoal.node.http.query_rooms import in_rooms_meant
from shoal.node.http.records import Epoch
from shoal.node.http.results import Range, published
from shoal.node.http.web import Refusal, allow, caller, json, may_search, read_json, read_parameters
from shoal.node.parts import parts_of
from shoal.records.link_readings import refanged
from shoal.records.readings import name_readings, room_among, was_read_as
from shoal.refresh.queries import NotRetained
from shoal.refresh.result import FIRST_LONG, Result, is_long
from shoal.refresh.short_coverage import with_short_coverage
from shoal.runtime.tasks import or_none
from shoal.search.typed import Meanings
from shoal.windows.settings import Settings

T = TypeVar("T")

Number = Annotated[int, msgspec.Meta(ge=1, lt=10**12)]

FORMATS: dict[str, tuple[str, Callable[[Report], bytes]]] = {
    "json": ("application/json", msgspec.json.encode),
    "csv": ("text/csv; charset=utf-8", exports.as_csv),
    "graphml": ("application/graphml+xml", exports.as_graphml),
}

routes = web.RouteTableDef()


class ResultAsked(Filter, kw_only=True):
    """A filter, and a version or a query of a range and maybe some rooms. With neither, the latest version.

    With `long`, that is the newest long result.
    With `kept`, one group is read from a case that was kept with its verdict: that of this source, or else its newest
    that has messages. With `last_seen` too, one that is in no version is read as its row has it.
    """

    version: Number | None = None
    start: Epoch | None = msgspec.field(name="from", default=None)
    end: Epoch | None = msgspec.field(name="to", default=None)
    room: tuple[str, ...] = ()
    allow_missing: bool = False
    kept: bool = False
    last_seen: bool = False
    long: bool = False

    def __post_init__(self) -> None:
        if self.long and (self.start is not None or not is_long(self.version or FIRST_LONG)):
            raise ValueError("`long` cannot go with a range, or with a period's `version`")
        if (self.start is None) != (self.end is None) or (self.room and self.start is None):
            raise ValueError("a query needs both `from` and `to`")
        if self.range and self.version:  # making the range also checks it
            raise ValueError("give a `version` or a range, not both")

    @property
    def range(self) -> Range | None:
        return None if self.start is None or self.end is None else Range(self.start, self.end)

    @property
    def is_named(self) -> bool:
        return bool(self.version or self.range or self.long)

    def holds(self, case: KeptCase) -> bool:
        if span := self.range:
            rooms = {room_among(each, case.rooms) for each in self.room}
            return (case.start, case.end, set(case.rooms)) == (*span.seconds, rooms)
        return self.version in (None, case.version) and (not self.long or is_long(case.version or 0))

    @property
    def filter(self) -> Filter:
        return Filter(**{name: getattr(self, name) for name in Filter.__struct_fields__})


class ExportAsked(ResultAsked, kw_only=True):
    """With a `fingerprint`, the call is refused unless it would show the same as the answer that had that one."""

    fingerprint: str | None = None


class ReportAsked(ExportAsked, kw_only=True):
    group: GroupId | None = None
    format: Literal["json", "csv", "graphml"] = "json"
    coverage: Literal["short"] | None = None


class CaseAsked(ExportAsked, kw_only=True):
    group: GroupId


class EvidenceAsked(ResultAsked, kw_only=True):
    group: GroupId
    member: Text | None = None


class Paging(msgspec.Struct, forbid_unknown_fields=True):
    before: Number | None = None
    limit: Annotated[int, msgspec.Meta(ge=1, le=PAGE_VERSIONS)] = PAGE_VERSIONS


class VersionsAsked(Paging):
    """With `long`, the long results are listed."""

    long: bool = False


class LookUp(Paging):
    """With `at`, `user` is only the person whom a range that ends then calls so, and no other holder of the name."""

    user: Text | None = None
    at: Epoch | None = None
    keyword: Text | None = None
    group: Text | None = None

    def __post_init__(self) -> None:
        if sum(term is not None for term in (self.user, self.keyword, self.group)) != 1:
            raise ValueError("give exactly one of `user`, `keyword` and `group`")

    def term(self, settings: Settings) -> Term:
        if self.user:
            return Term.of_user(self.user, settings)
        return Term("keyword", self.keyword) if self.keyword else Term("group", self.group or "")


async def _result(request: web.Request, source: ResultAsked) -> Result:
    if span := source.range:
        query = partial(parts_of(request).casework.query, *span.seconds, allow_missing=source.allow_missing)
        return await in_rooms_meant(request, source.room, query)
    name = str(source.version or ("long" if source.long else "latest"))
    return msgspec.json.decode((await published(request, name)).result, type=Result)


async def _found(request: web.Request, source: ResultAsked, id: str) -> Found:
    """A made group has only one result, so it needs no source."""
    if is_made(id):
        if (made := await parts_of(request).casework.made.read(id)) is None:
            raise Refusal(404, f"there is no made group {id}; one that gets no verdict expires as a version does")
        return made, made.groups[0]
    result = await _result(request, source)
    id = await parts_of(request).casework.id_in(result, id)
    if (group := next((each for each in result.groups if each.id == id), None)) is None:
        raise Refusal(404, f"{f'version {result.version}' if result.version else 'the query'} has no group {id}")
    return result, group


async def _of_one_group(request: web.Request, source: ResultAsked, id: str) -> Report:
    result, group = await _found(request, source, id)
    return await parts_of(request).casework.report(result, group.id)


def _shown(report: Report, id: str) -> Report:
    if not report.groups:
        raise Refusal(404, f"the allowlist hides {id}")
    return report


def _with_messages(request: web.Request, report: Report) -> Report:
    for group in () if may_search(request) else report.groups:
        if not shows_messages(group.pattern):
            kind = "conversation" if group.pattern == "conversation" else "made group"
            raise Refusal(403, f"a {kind}'s messages need a token of the investigator or admin role")
    return report


async def _kept(request: web.Request, source: ResultAsked, id: str) -> CaseFile | None:
    """Any case with the messages of the same range stands in for one that lacks them, as that of a reissue may.

    Unless the call names a source or the group's row, so does the newest of any range that has the member asked about.
    """
    keeping = parts_of(request).casework.keeping
    if is_made(id):
        return await keeping.read(id, lambda each: each.messages is not None)
    if not (source.is_named or source.last_seen):
        typed = source.member if isinstance(source, EvidenceAsked) else None
        member = parts_of(request).casework.settings.as_shown(typed) if typed else None
        if case := await keeping.read(id, lambda each: each.messages is not None, member):
            return case
    if (case := await keeping.read(id, source.holds)) and case.messages is not None:
        return case
    found: Found | None = (case.report, case.report.groups[0]) if case else None
    if found is None and source.version:
        with contextlib.suppress(Refusal):
            found = await _found(request, source, id)
    if found is None:
        return None
    basis = Basis.of(*found)
    return await keeping.read(id, lambda each: each.is_of_range(basis) and each.messages is not None) or case


async def _or_kept(
    request: web.Request, source: ResultAsked, id: str, read: Callable[[], Awaitable[T]], *, from_anywhere: bool = False
) -> T | CaseFile:
    """What `read` gives, or once that has expired, the case that was kept of the same source.

    A call that names no source means the latest version, so an older case stands in only `from_anywhere`.
    """
    if source.kept:
        if case := await _kept(request, source, id):
            return await parts_of(request).casework.as_last_seen(case) if source.last_seen else case
        if not is_made(id):
            raise Refusal(404, f"no such case of {id} is kept; one is kept when a group is given a verdict")
    try:
        return await read()
    except (NotRetained, Refusal) as error:
        is_gone = isinstance(error, NotRetained) or error.status == 404
        if is_gone and (source.is_named or from_anywhere or is_made(id)) and (case := await _kept(request, source, id)):
            return case
        raise


async def _file(
    asked: ExportAsked, report: Report, write: Callable[[], bytes], content_type: str, ending: str
) -> web.Response:
    if asked.fingerprint not in (None, shown := await asyncio.to_thread(fingerprint, report)):
        raise Refusal(412, "nothing was exported: the groups, their members or their verdicts have changed since")
    name = f"shoal-{f'v{report.version}' if report.version else 'made' if report.made else 'query'}{ending}"
    headers = {"Content-Type": content_type, "Content-Disposition": f'attachment; filename="{name}"'}
    return web.Response(body=await asyncio.to_thread(write), headers=headers | {"Shoal-Fingerprint": shown})


@routes.get("/v1/report")
@allow("analyst", "admin")
async def read_report(request: web.Request) -> web.Response:
    asked = read_parameters(request, ReportAsked, repeated="room")
    casework, (content_type, write) = parts_of(request).casework, FORMATS[asked.format]
    if id := asked.group:
        found = await _or_kept(request, asked, id, partial(_of_one_group, request, asked, id))
        report = found.report if isinstance(found, CaseFile) else found
    elif asked.kept:
        raise Refusal(400, "`kept` needs a `group`")
    else:
        report = await casework.report(await _result(request, asked), None)
    user = asked.user and (await _meant(request, Term.of_user(asked.user, casework.settings))).text
    report = await casework.filtered(report, replace(asked.filter, user=user))
    if (asked.range or report.made) and not asked.kept and asked.format == "json":
        report = await casework.with_published(report)
    if asked.coverage:
        report = with_short_coverage(report, parts_of(request).keeper.calendar.settings)
    ending = f"{f'-{asked.group}' if asked.group else ''}.{asked.format}"
    return await _file(asked, report, partial(write, report), content_type, ending)


@routes.get("/v1/case")
@allow("analyst", "admin")
async def read_case(request: web.Request) -> web.Response:
    """The filter is recorded, and not applied: a ruling since may have taken the group out of the filtered list."""
    asked = read_parameters(request, CaseAsked, repeated="room")

    async def read() -> CaseFile:
        report = _with_messages(request, _shown(await _of_one_group(request, asked, asked.group), asked.group))
        origin = Origin(
            report.version, report.start, report.end, tuple(report.rooms or ()), asked.allow_missing, asked.filter
        )
        case = await parts_of(request).casework.case(report, origin)
        return case if case.evidence else await _kept(request, asked, asked.group) or case

    case = await _or_kept(request, asked, asked.group, read, from_anywhere=True)
    _with_messages(request, case.report)
    return await _file(asked, case.report, partial(_case_file, case), "application/json", f"-{case.group}-case.json")


def _case_file(case: CaseFile) -> bytes:
    (file := io.BytesIO()).writelines(case_in_pieces(case, indent=1))
    return file.getvalue()


@routes.get("/v1/evidence")
@allow("analyst", "admin")
async def read_evidence(request: web.Request) -> web.Response:
    asked = read_parameters(request, EvidenceAsked, repeated="room")
    member = asked.member and parts_of(request).keeper.calendar.settings.as_shown(asked.member)

    def require_member(report: Report) -> None:
        if member and member not in report.groups[0].members:
            raise Refusal(404, f"that user is not a member of {asked.group}")

    async def read() -> Evidence:
        report = _with_messages(request, _shown(await _of_one_group(request, asked, asked.group), asked.group))
        require_member(report)
        return await parts_of(request).casework.inquiry.evidence(
            report, report.groups[0], tuple(report.rooms or ()) or None, member
        )

    if isinstance(found := await _or_kept(request, asked, asked.group, read), Evidence):
        return json(found)
    require_member(_with_messages(request, found.report))
    if (evidence := found.evidence_of(member)) is None:
        raise NotRetained("the messages had expired before the group was given its verdict")
    return json(evidence)


@routes.get("/v1/cases")
@allow("analyst", "admin")
async def list_cases(request: web.Request) -> web.Response:
    return json(await parts_of(request).casework.keeping.listed())


@routes.delete(f"/v1/cases/{{group:{GROUP_ID}}}")
@allow("admin")
async def forget_cases(request: web.Request) -> web.Response:
    keeping = parts_of(request).casework.keeping
    with refusing():
        await keeping.forget(request.match_info["group"])
    return json(await keeping.listed())


@routes.get("/v1/results")
@allow("analyst", "admin")
async def list_versions(request: web.Request) -> web.Response:
    asked = read_parameters(request, VersionsAsked)
    before = asked.before or (AFTER_EVERY_LONG if asked.long else None)
    return json(await parts_of(request).casework.history.versions(before, asked.limit))


@routes.get("/v1/lookup")
@allow("analyst", "admin")
async def look_up(request: web.Request) -> web.Response:
    asked = read_parameters(request, LookUp)
    casework = parts_of(request).casework
    term = await _meant(request, typed := asked.term(casework.settings))
    who = await or_none(casework.names.person_called(term.name, asked.at)) if asked.user and asked.at else None
    if who and who.shown != term.name:
        term = replace(term, text=who.shown)
    found = await casework.look_up(term, asked.before, asked.limit)
    found = found.since(min(since for since, _ in [(who.since, who.until), *who.again])) if who else found
    notes = was_read_as(typed.text, term.text)
    if found.is_empty and not (asked.before or found.next):
        notes.append(f"No retained version or kept case has that {term.kind}.")
    read_as = None if term == typed else term.text
    return json(replace(found, read_as=read_as, exact_ids=casework.settings.exact_ids, notes=notes))


async def _meant(request: web.Request, typed: Term) -> Term:
    """A name keeps its "@" if anybody is known by just that, even somebody who is in no group."""
    if typed.kind != "user":
        words, has_nothing_on = typed.as_words, parts_of(request).casework.has_nothing_on
        if words and await has_nothing_on(typed) and not await has_nothing_on(words):
            return words
        return Term(typed.kind, refanged(typed.text))
    parts, (_, *bare) = parts_of(request), name_readings(typed.text)
    if not bare or not await parts.casework.has_nothing_on(typed):
        return typed
    return typed if await Meanings(parts.search).may_have_spoken(typed.text) else replace(typed, text=bare[0])


async def in_source(request: web.Request, source: ResultAsked, id: str) -> Found:
    """The group as a verdict that names this source takes it."""
    found = await _or_kept(request, source, id, partial(_found, request, source, id))
    return (found.report, found.report.groups[0]) if isinstance(found, CaseFile) else found


def call_key(request: web.Request) -> str | None:
    """What a call has in common with its repeats, and with no other."""
    key = request.headers.get("Idempotency-Key")
    return xxhash.xxh3_64_hexdigest(ascii((caller(request), key)).encode()) if key else None


@contextlib.contextmanager
def refusing() -> Iterator[None]:
    try:
        yield
    except Conflict as error:
        raise Refusal(409, str(error)) from error
    except NobodyKnown as error:
        raise Refusal(404, str(error)) from error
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
    with refusing():
        return json(await parts_of(request).casework.change_allowlist(asked, caller(request), call_key(request)))
