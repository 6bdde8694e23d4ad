"""The calls of the analysts' queue: reading it, claiming groups, and ruling on many at once."""

import asyncio
from functools import partial
from typing import Annotated, Literal

import msgspec
from aiohttp import web

from shoal.casework.queue.bulk import BulkVerdict
from shoal.casework.queue.exports import days_as_csv, rows_as_csv
from shoal.casework.queue.rows import QueueFilter
from shoal.casework.verdicts.answers import GroupId
from shoal.node.http.auditing import BODY
from shoal.node.http.casework import ResultAsked, call_key, in_source, refusing
from shoal.node.http.verdicts import MOST_VERDICT_BYTES
from shoal.node.http.web import Refusal, allow, attachment, caller, json, may_search, read_json, read_parameters
from shoal.node.parts import parts_of

MOST_GROUPS = 200
GroupIds = Annotated[list[GroupId], msgspec.Meta(min_length=1, max_length=MOST_GROUPS)]

routes = web.RouteTableDef()


class QueueAsked(QueueFilter, kw_only=True):
    __doc__ = f"{QueueFilter.__doc__}With `samples`, each of the first 100 rows has one of its group's messages."

    format: Literal["json", "csv"] = "json"
    fingerprint: str | None = None
    samples: bool = False


class DaysAsked(msgspec.Struct, forbid_unknown_fields=True):
    format: Literal["json", "csv"] = "json"


class GroupsAsked(msgspec.Struct, forbid_unknown_fields=True):
    group: GroupIds


class ReachAsked(ResultAsked, kw_only=True):
    """The source is where the analyst saw the groups. With none, each is as its newest range shows it."""

    group: GroupIds


class NewClaims(msgspec.Struct, forbid_unknown_fields=True):
    """If a colleague has claimed one of the groups, nothing is changed, unless you `take_over`.

    `ruled_at` may have that field of the rows that you saw. Then nothing is changed if a colleague has ruled since.
    """

    groups: GroupIds
    take_over: bool = False
    ruled_at: dict[GroupId, int | None] = {}


def _csv(body: bytes, name: str) -> web.Response:
    return attachment(body, "text/csv; charset=utf-8", name)


@routes.get("/v1/queue")
@allow("analyst", "admin")
async def read_queue(request: web.Request) -> web.Response:
    asked = read_parameters(request, QueueAsked, repeated="group")
    with refusing():
        page = await parts_of(request).casework.queue.page(asked)
    if asked.fingerprint not in (None, page.fingerprint):
        raise Refusal(412, "nothing was exported: the groups or their verdicts have changed since")
    if asked.format == "csv":
        return _csv(await asyncio.to_thread(rows_as_csv, page.groups), "shoal-queue.csv")
    if asked.samples:
        await parts_of(request).casework.samples.add_to(page.groups, may_search=may_search(request))
    return json(page)


@routes.get("/v1/queue/days")
@allow("analyst", "admin")
async def read_days(request: web.Request) -> web.Response:
    asked = read_parameters(request, DaysAsked)
    with refusing():
        days = await asyncio.to_thread((await parts_of(request).casework.queue.whole()).days)
    return _csv(days_as_csv(days), "shoal-queue-days.csv") if asked.format == "csv" else json(days)


@routes.post("/v1/claims")
@allow("analyst", "admin")
async def claim_groups(request: web.Request) -> web.Response:
    queue, asked = parts_of(request).casework.queue, await read_json(request, NewClaims)
    for each in await parts_of(request).casework.verdicts.verdicts_of(asked.ruled_at) if asked.ruled_at else ():
        if (ruling := each.standing) and ruling.by != caller(request) and ruling.at != asked.ruled_at[each.group]:
            raise Refusal(409, f"nothing was changed: {ruling.by} has ruled {each.group} {ruling.verdict} meanwhile")
    with refusing():
        return json(await queue.claim(asked.groups, caller(request), take_over=asked.take_over, call=call_key(request)))


@routes.get("/v1/claims")
@allow("analyst", "admin")
async def list_claims(request: web.Request) -> web.Response:
    return json(await parts_of(request).casework.queue.claims.read())


@routes.delete("/v1/claims")
@allow("analyst", "admin")
async def release_groups(request: web.Request) -> web.Response:
    asked = read_parameters(request, GroupsAsked, repeated="group")
    with refusing():
        claims = parts_of(request).casework.queue.claims
        return json(await claims.release(asked.group, caller(request), call_key(request)))


@routes.get("/v1/reach")
@allow("analyst", "admin")
async def read_reach(request: web.Request) -> web.Response:
    asked = read_parameters(request, ReachAsked, repeated="group room")
    find = partial(in_source, request, asked) if asked.is_named or asked.kept else None
    with refusing():
        return json(await parts_of(request).casework.bulk.reach(asked.group, find))


@routes.post("/v1/verdicts")
@allow("analyst", "admin")
async def give_verdicts(request: web.Request) -> web.Response:
    """A client may send the reach back whole. The audit log gets it without the members' names."""
    try:
        asked = await read_json(request, BulkVerdict, MOST_VERDICT_BYTES)
    finally:
        request[BODY] = b""
    request[BODY] = msgspec.json.encode(
        {"groups": [each.id for each in asked.groups], "verdict": asked.verdict, "reason": asked.reason, "by": asked.by}
    )
    return json(await parts_of(request).casework.bulk.rule(asked, caller(request)))
