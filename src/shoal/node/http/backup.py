"""The calls that `shoal backup` makes. It fetches the objects that they list with `GET /v1/objects/{digest}`."""

from typing import Annotated, Literal

import msgspec
from aiohttp import web

from shoal.node import snapshot
from shoal.node.http.web import Refusal, allow, json, read_parameters
from shoal.node.parts import parts_of

routes = web.RouteTableDef()


class LedgerAsked(msgspec.Struct, forbid_unknown_fields=True):
    """The `withdrawals` are the entries on tokens, certificates and erasures."""

    only: Literal["withdrawals"] | None = None


class LaneAsked(msgspec.Struct, forbid_unknown_fields=True):
    """`closed` is the number of the last slot that is wanted."""

    lane: Annotated[int, msgspec.Meta(ge=0)]
    closed: Annotated[int, msgspec.Meta(ge=-1)]


class GivenUp(msgspec.Struct):
    entries: int


@routes.delete("/v1/lost-entries")
@allow("admin")
async def give_up_lost_entries(request: web.Request) -> web.Response:
    """For a cluster that has lost the ledger's key on every disk, and has no backup."""
    return json(GivenUp(await parts_of(request).eraser.keyring.give_up()))


@routes.get("/v1/backup")
@allow("admin")
async def read_backup(request: web.Request) -> web.Response:
    parts = parts_of(request)
    await parts.access.audit.flush()
    keeper = parts.keeper
    if read_parameters(request, LedgerAsked).only:
        return json(await snapshot.of_withdrawals(keeper.ledger, keeper.liveness.now()))
    await keeper.calendar.erasure_keys()  # a restore needs them for the erasures that come after this backup
    await parts.refresher.archive.groups.keep_for_a_backup()
    return json(await snapshot.of_ledger(keeper.ledger, keeper.liveness.now()))


@routes.get("/v1/backup/seals")
@allow("admin")
async def read_seals(request: web.Request) -> web.Response:
    keeper, asked = parts_of(request).keeper, read_parameters(request, LaneAsked)
    page, now = await keeper.calendar.refresh(), keeper.liveness.now()
    if asked.lane >= page.settings.lanes or asked.closed > page.closed:
        raise Refusal(400, f"there are {page.settings.lanes} lanes, and the last closed slot is {page.closed}")
    return json(await snapshot.of_lane(keeper.calendar, keeper.seals, keeper.sealer, asked.lane, asked.closed, now))
