"""The calls on the log of decisions: verdicts and their previews, the ban list, and appeals."""

import asyncio
from collections.abc import Iterator
from typing import Annotated, Literal, TypeVar

import msgspec
from aiohttp import web

from shoal.casework.decisions import DraftVerdict, NewVerdict
from shoal.casework.exports import Facts, as_table, ids_cell
from shoal.casework.report import shows_messages
from shoal.casework.verdicts.answers import GROUP_ID, BanList, GroupId, PersonAsked, PersonDecision
from shoal.casework.verdicts.deciding import ChangeAsked, Found
from shoal.casework.verdicts.entries import PeopleIncluded, PeopleReleased
from shoal.node.http.auditing import BODY
from shoal.node.http.casework import ResultAsked, call_key, in_source, refusing
from shoal.node.http.web import Refusal, allow, attachment, caller, json, may_search, read_json, read_parameters
from shoal.node.parts import parts_of
from shoal.runtime.network import RetryLater

V = TypeVar("V", bound=NewVerdict)

MOST_VERDICT_BYTES = 16 << 20  # it may list all the members that were shown
VERDICTS_OF_GROUP = f"/v1/verdicts/{{group:{GROUP_ID}}}"

routes = web.RouteTableDef()


class VerdictAsked(ResultAsked, kw_only=True):
    """The source is where the analyst saw the group. With none, it is the newest retained range that has the group.

    With `seen`, the call is refused unless that is still the `revision` of the group's verdicts.
    """

    seen: int | None = None


class UndoPreviewAsked(msgspec.Struct, forbid_unknown_fields=True):
    revert: bool = False


class UndoAsked(UndoPreviewAsked):
    """It withdraws the verdict. With `revert`, which needs `seen`, the verdict that it overruled then stands again.

    With the `fingerprint` of its preview, it is refused unless it would still do the same.
    """

    seen: int | None = None
    fingerprint: Annotated[str, msgspec.Meta(max_length=32)] | None = None

    def __post_init__(self) -> None:
        if self.revert and self.seen is None:
            raise ValueError("`revert` needs `seen`, or a repeat of the call would go back twice")


class IntakeEndAsked(msgspec.Struct, forbid_unknown_fields=True):
    """The verdict takes in no more newcomers, and lets go of all that it has, unless it is to `keep` them."""

    keep: bool = False
    seen: int | None = None


class VerdictsAsked(msgspec.Struct):
    """Only these groups', if any are given."""

    group: tuple[GroupId, ...] = ()


class MemberListsAsked(msgspec.Struct, forbid_unknown_fields=True):
    """`allow_missing` changes nothing, since the lists can all be read or none."""

    group: tuple[GroupId, ...]
    allow_missing: bool = False


class BansAsked(msgspec.Struct, forbid_unknown_fields=True):
    """With `undecided`, only those who were both banned and left out when the cluster was upgraded."""

    undecided: bool = False
    format: Literal["json", "csv"] = "json"


@routes.get("/v1/verdicts")
@allow("analyst", "admin")
async def list_verdicts(request: web.Request) -> web.Response:
    verdicts, groups = (
        parts_of(request).casework.verdicts,
        read_parameters(request, VerdictsAsked, repeated="group").group,
    )
    return json(await (verdicts.verdicts_of(sorted(set(groups))) if groups else verdicts.verdicts()))


@routes.get(VERDICTS_OF_GROUP)
@allow("analyst", "admin")
async def read_verdicts(request: web.Request) -> web.Response:
    return json(await parts_of(request).casework.verdicts.verdicts_on(request.match_info["group"]))


@routes.get("/v1/member-lists")
@allow("analyst", "admin")
async def read_member_lists(request: web.Request) -> web.Response:
    asked = read_parameters(request, MemberListsAsked, repeated="group")
    _, member_lists = await parts_of(request).casework.verdicts.with_member_lists(sorted(set(asked.group)))
    return json(member_lists)


def _change(request: web.Request, seen: int | None = None, fingerprint: str | None = None) -> ChangeAsked:
    ended = parts_of(request).casework.verdicts.erasures_ended
    return ChangeAsked(request.match_info["group"], caller(request), ended, seen, fingerprint, call=call_key(request))


async def _newest(request: web.Request, id: str) -> Found | None:
    """None for a group that has had a verdict, has expired, and has no kept case."""
    casework = parts_of(request).casework
    try:
        found = await casework.keeping.meant_by(id)
    except RetryLater as error:
        raise RetryLater(f"nothing was changed: {error}; ask again, or name a version or a kept case") from error
    if found is None and not (await casework.verdicts.verdicts_on(id)).rulings:
        raise Refusal(404, f"no retained version has a group {id}; if a query found it, give that query's range")
    return found


async def _read_verdict(request: web.Request, shape: type[V]) -> tuple[ChangeAsked, V, Found | None]:
    """The audit log passes through the ledger, so it is told only how many names were given."""
    asked = read_parameters(request, VerdictAsked, repeated="room")
    try:
        verdict = await read_json(request, shape, MOST_VERDICT_BYTES)
    finally:
        body, request[BODY] = request.get(BODY, b""), b""
    fields = msgspec.json.decode(body)
    counts = {name: len(fields[name]) for name in ("except", "shown", "include") if fields.get(name) is not None}
    request[BODY] = msgspec.json.encode(fields | counts) if counts else body
    change = _change(request, asked.seen, verdict.fingerprint)
    finding = (
        in_source(request, asked, change.group) if asked.is_named or asked.kept else _newest(request, change.group)
    )
    found = await finding
    if verdict.newcomers and found and not (may_search(request) or shows_messages(found[1].pattern)):
        raise Refusal(403, "to take in newcomers by this group's messages needs a token that may read them")
    with refusing():
        return (
            change._replace(intake=await parts_of(request).casework.newcomers.terms_for(verdict, found)),
            verdict,
            found,
        )


@routes.put(VERDICTS_OF_GROUP)
@allow("analyst", "admin")
async def give_verdict(request: web.Request) -> web.Response:
    casework, (change, verdict, found) = parts_of(request).casework, await _read_verdict(request, NewVerdict)
    with refusing():
        verdicts = await casework.keeping.rule(change, verdict, found)
    await casework.queue.claims.release([change.group], call=change.call)
    return json(verdicts)


@routes.post(VERDICTS_OF_GROUP + "/preview")
@allow("analyst", "admin")
async def preview_verdict(request: web.Request) -> web.Response:
    with refusing():
        return json(await parts_of(request).casework.deciding.preview(*await _read_verdict(request, DraftVerdict)))


@routes.delete(VERDICTS_OF_GROUP)
@allow("analyst", "admin")
async def undo_verdict(request: web.Request) -> web.Response:
    keeping, asked = parts_of(request).casework.keeping, read_parameters(request, UndoAsked)
    with refusing():
        return json(await keeping.withdraw(_change(request, asked.seen, asked.fingerprint), revert=asked.revert))


@routes.get(VERDICTS_OF_GROUP + "/preview")
@allow("analyst", "admin")
async def preview_undo(request: web.Request) -> web.Response:
    deciding, asked = parts_of(request).casework.deciding, read_parameters(request, UndoPreviewAsked)
    return json(await deciding.preview_withdrawal(_change(request), revert=asked.revert))


@routes.get(VERDICTS_OF_GROUP + "/newcomers")
@allow("analyst", "admin")
async def read_newcomers(request: web.Request) -> web.Response:
    verdicts, group = parts_of(request).casework.verdicts, request.match_info["group"]
    return json(await verdicts.read(lambda book, same: book.taken_in(group, same)))


@routes.delete(VERDICTS_OF_GROUP + "/newcomers")
@allow("analyst", "admin")
async def end_intake(request: web.Request) -> web.Response:
    deciding, asked = parts_of(request).casework.deciding, read_parameters(request, IntakeEndAsked)
    with refusing():
        return json(await deciding.end_intake(_change(request, asked.seen), keep=asked.keep))


def _bans_as_csv(bans: BanList) -> bytes:
    """A row for each id, since an id may have a space in it."""
    rows: Iterator[Facts] = (
        {
            "id": ids_cell([id]),
            "name": it.name,
            "person": it.person,
            "groups": " ".join(it.groups),
            "position": bans.position,
        }
        for it in bans.people
        for id in it.ids
    )
    return as_table(["id", "name", "person", "groups", "position"], rows)


@routes.get("/v1/bans")
@allow("analyst", "admin")
async def read_bans(request: web.Request) -> web.Response:
    asked = read_parameters(request, BansAsked)
    bans = await parts_of(request).casework.verdicts.ban_list(only_undecided=asked.undecided)
    if asked.format == "csv":
        return attachment(await asyncio.to_thread(_bans_as_csv, bans), "text/csv; charset=utf-8", "shoal-bans.csv")
    return json(bans)


@routes.get("/v1/people")
@allow("analyst", "admin")
async def read_people(request: web.Request) -> web.Response:
    casework, asked = parts_of(request).casework, read_parameters(request, PersonAsked)
    called = casework.deciding.people_called
    return json(await casework.verdicts.read(lambda book, _: list(map(book.standing_of, called(book, asked)))))


@routes.get("/v1/people/evidence")
@allow("analyst", "admin")
async def read_person_evidence(request: web.Request) -> web.Response:
    asked = read_parameters(request, PersonAsked)
    with refusing():
        found = await parts_of(request).casework.person_evidence(asked, with_conversations=may_search(request))
    body = msgspec.json.format(msgspec.json.encode(found), indent=1)
    return attachment(body, "application/json", f"shoal-person-{found.person.person}.json")


async def _decide(request: web.Request, kind: type[PeopleReleased | PeopleIncluded]) -> web.Response:
    asked = await read_json(request, PersonDecision)
    with refusing():
        return json(
            await parts_of(request).casework.deciding.decide_on(asked, kind, caller(request), call_key(request))
        )


@routes.post("/v1/releases")
@allow("analyst", "admin")
async def release_person(request: web.Request) -> web.Response:
    return await _decide(request, PeopleReleased)


@routes.post("/v1/inclusions")
@allow("analyst", "admin")
async def include_person(request: web.Request) -> web.Response:
    return await _decide(request, PeopleIncluded)
