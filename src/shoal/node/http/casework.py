"""The calls that analysts make: reports and exports, evidence, look-ups, verdicts and the allowlist."""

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
from shoal.casework.decisions import AllowlistChange, BadDecision, Conflict, NewVerdict
from shoal.casework.evidence import Evidence
from shoal.casework.filters import Filter, Text
from shoal.casework.history import AFTER_EVERY_LONG, PAGE_VERSIONS
from shoal.casework.keeping import Found
from shoal.casework.queue.bulk import GROUP_ID, GroupId
from shoal.casework.readings import name_readings, refanged, room_readings, was_read_as
from shoal.casework.report import Report, fingerprint
from shoal.casework.search import Term
from shoal.identity.names import as_shown
from shoal.node.http.auditing import BODY
from shoal.node.http.query_rooms import in_rooms_meant
from shoal.node.http.records import Epoch
from shoal.node.http.results import Range, published
from shoal.node.http.web import Refusal, allow, caller, json, may_search, read_json, read_parameters
from shoal.node.parts import parts_of
from shoal.refresh.archive.head import FIRST_LONG, is_long
from shoal.refresh.queries import NotRetained
from shoal.refresh.result import Result
from shoal.refresh.short_coverage import with_short_coverage
from shoal.runtime.network import RetryLater
from shoal.search.service import SEARCH_LEVEL
from shoal.search.typed import Meanings

T = TypeVar("T")

MOST_VERDICT_BYTES = 16 << 20  # it may list all the members that were shown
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
    With `kept`, one group is read from a case that was kept with its verdict: that of this source, or else its newest.
    With `last_seen` too, one that has changed since its verdict, and is in no version, is read as its row has it.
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
            rooms = {next(filter(case.rooms.__contains__, room_readings(each)), each) for each in self.room}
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


class VerdictAsked(ResultAsked, kw_only=True):
    """The source is where the analyst saw the group. With none, it is the newest retained range that has the group.

    With `seen`, the call is refused unless that is still the `revision` of the group's verdicts.
    """

    seen: int | None = None


class UndoAsked(msgspec.Struct, forbid_unknown_fields=True):
    """It withdraws the verdict. With `revert`, which needs `seen`, the verdict that it overruled then stands again."""

    seen: int | None = None
    revert: bool = False

    def __post_init__(self) -> None:
        if self.revert and self.seen is None:
            raise ValueError("`revert` needs `seen`, or a repeat of the call would go back twice")


class EvidenceAsked(ResultAsked, kw_only=True):
    group: GroupId
    member: Text | None = None


class MemberListsAsked(msgspec.Struct, forbid_unknown_fields=True):
    """The call is refused while a list cannot be read, unless it is to `allow_missing` ones."""

    group: tuple[GroupId, ...]
    allow_missing: bool = False


class Paging(msgspec.Struct, forbid_unknown_fields=True):
    before: Number | None = None
    limit: Annotated[int, msgspec.Meta(ge=1, le=PAGE_VERSIONS)] = PAGE_VERSIONS


class VersionsAsked(Paging):
    """With `long`, the long results are listed."""

    long: bool = False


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


async def _result(request: web.Request, source: ResultAsked) -> Result:
    if span := source.range:
        query = partial(parts_of(request).casework.query, *span.seconds, allow_missing=source.allow_missing)
        return await in_rooms_meant(request, source.room, query)
    name = str(source.version or ("long" if source.long else "latest"))
    return msgspec.json.decode((await published(request, name)).result, type=Result)


async def _found(request: web.Request, source: ResultAsked, id: str) -> Found:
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
    """Any people who talk in a room may be listed as a conversation, so reading what they said is a search."""
    if not may_search(request) and any(group.pattern == "conversation" for group in report.groups):
        raise Refusal(403, "a conversation's messages need a token of the investigator or admin role")
    return report


async def _kept(request: web.Request, source: ResultAsked, id: str) -> CaseFile | None:
    """Any case with the messages of the same range stands in for one that lacks them, as that of a reissue may."""
    keeping = parts_of(request).casework.keeping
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
        raise Refusal(404, f"no such case of {id} is kept; one is kept when a group is given a verdict")
    try:
        return await read()
    except (NotRetained, Refusal) as error:
        is_gone = isinstance(error, NotRetained) or error.status == 404
        if is_gone and (source.is_named or from_anywhere) and (case := await _kept(request, source, id)):
            return case
        raise


async def _file(
    asked: ExportAsked, report: Report, write: Callable[[], bytes], content_type: str, ending: str
) -> web.Response:
    if asked.fingerprint not in (None, shown := await asyncio.to_thread(fingerprint, report)):
        raise Refusal(412, "nothing was exported: the groups, their members or their verdicts have changed since")
    name = f"shoal-{f'v{report.version}' if report.version else 'query'}{ending}"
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
    user = asked.user and (await _meant(request, Term("user", asked.user))).text
    report = await casework.filtered(report, replace(asked.filter, user=user))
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
    member = asked.member and as_shown(asked.member)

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
    term = await _meant(request, typed := asked.term)
    found = await parts_of(request).casework.look_up(term, asked.before, asked.limit)
    notes = was_read_as(typed.text, term.text)
    if found.is_empty and not (asked.before or found.next):
        notes.append(f"No retained version or kept case has that {term.kind}.")
    return json(replace(found, read_as=None if term == typed else term.text, notes=notes))


async def _meant(request: web.Request, typed: Term) -> Term:
    """A name keeps its "@" if anybody is known by just that, even somebody who is in no group."""
    if typed.kind != "user":
        mended = Term(typed.kind, refanged(typed.text))
        return mended if mended != typed and await parts_of(request).casework.has_nothing_on(typed) else typed
    parts, (_, *bare) = parts_of(request), name_readings(typed.text)
    if not bare or parts.keeper.calendar.page.level < SEARCH_LEVEL or not await parts.casework.has_nothing_on(typed):
        return typed
    return typed if await Meanings(parts.search).may_have_spoken(typed.text) else Term("user", bare[0])


@routes.get("/v1/verdicts")
@allow("analyst", "admin")
async def list_verdicts(request: web.Request) -> web.Response:
    return json(await parts_of(request).casework.decisions.verdicts())


@routes.get(f"/v1/verdicts/{{group:{GROUP_ID}}}")
@allow("analyst", "admin")
async def read_verdicts(request: web.Request) -> web.Response:
    return json(await parts_of(request).casework.decisions.verdicts_on(request.match_info["group"]))


@routes.get("/v1/member-lists")
@allow("analyst", "admin")
async def read_member_lists(request: web.Request) -> web.Response:
    casework, asked = parts_of(request).casework, read_parameters(request, MemberListsAsked, repeated="group")
    verdicts = await casework.decisions.verdicts_of(sorted(set(asked.group)))
    return json(await casework.member_lists.standing(verdicts, must_read=not asked.allow_missing))


async def in_source(request: web.Request, source: ResultAsked, id: str) -> Found:
    """The group as a verdict that names this source takes it."""
    found = await _or_kept(request, source, id, partial(_found, request, source, id))
    return (found.report, found.report.groups[0]) if isinstance(found, CaseFile) else found


async def _newest(request: web.Request, id: str) -> Found | None:
    """None for a group that has expired and has no kept case, or that may be in a version which cannot be read.

    The latter's basis is found afterwards. That is not so if an earlier ruling has one, which it would take over.
    """
    casework = parts_of(request).casework
    try:
        found = await casework.keeping.meant_by(id)
    except RetryLater as error:
        if any(each.basis for each in (await casework.decisions.verdicts_on(id)).rulings):
            raise RetryLater(f"nothing was changed: {error}; ask again, or name a version or a kept case") from error
        return None
    if found is None and not (await casework.decisions.verdicts_on(id)).rulings:
        raise Refusal(404, f"no retained version has a group {id}; if a query found it, give that query's range")
    return found


def call_key(request: web.Request) -> str | None:
    """What a call has in common with its repeats, and with no other."""
    key = request.headers.get("Idempotency-Key")
    return xxhash.xxh3_64_hexdigest(ascii((caller(request), key)).encode()) if key else None


async def _read_verdict(request: web.Request) -> NewVerdict:
    """The audit log passes through the ledger, so it is told only how many names were given."""
    try:
        verdict = await read_json(request, NewVerdict, MOST_VERDICT_BYTES)
    finally:
        body, request[BODY] = request.get(BODY, b""), b""
    fields = msgspec.json.decode(body)
    counts = {name: len(fields[name]) for name in ("except", "shown", "include") if fields.get(name) is not None}
    request[BODY] = msgspec.json.encode(fields | counts) if counts else body
    return verdict


@routes.put(f"/v1/verdicts/{{group:{GROUP_ID}}}")
@allow("analyst", "admin")
async def give_verdict(request: web.Request) -> web.Response:
    casework, id = parts_of(request).casework, request.match_info["group"]
    asked, verdict = read_parameters(request, VerdictAsked, repeated="room"), await _read_verdict(request)
    ended = casework.cases.erasures_ended
    found = await (in_source(request, asked, id) if asked.is_named or asked.kept else _newest(request, id))
    with refusing():
        verdicts = await casework.keeping.rule(
            id, verdict, found, caller(request), asked.seen, ended, call=call_key(request)
        )
    await casework.queue.claims.release([id], call=call_key(request))
    return json(await casework.member_lists.with_released(verdicts))


@routes.delete(f"/v1/verdicts/{{group:{GROUP_ID}}}")
@allow("analyst", "admin")
async def undo_verdict(request: web.Request) -> web.Response:
    casework, id = parts_of(request).casework, request.match_info["group"]
    asked = read_parameters(request, UndoAsked)
    with refusing():
        if asked.revert and asked.seen is not None:
            verdicts = await casework.decisions.revert(id, caller(request), asked.seen, call_key(request))
        else:
            verdicts = await casework.decisions.rule(id, None, caller(request), asked.seen, call=call_key(request))
    return json(await casework.member_lists.with_released(verdicts))


@contextlib.contextmanager
def refusing() -> Iterator[None]:
    try:
        yield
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
    with refusing():
        return json(await parts_of(request).casework.change_allowlist(asked, caller(request), call_key(request)))
