"""The calls for a report: what was decided about each person, and each day's counts."""

import asyncio
from collections.abc import AsyncIterator, Iterator
from itertools import islice
from typing import Literal

import msgspec
from aiohttp import web
from msgspec.structs import asdict

from shoal.casework.exports import Facts, as_table, ids_cell
from shoal.casework.made.answers import is_made
from shoal.casework.queue.answers import DayReport
from shoal.casework.queue.days import day_of, day_reports, whole_days
from shoal.casework.queue.rows import QueueFilter
from shoal.casework.verdicts.answers import DecisionRow
from shoal.casework.verdicts.record import DecisionRecord
from shoal.node.http.casework import refusing
from shoal.node.http.records import Epoch
from shoal.node.http.results import Range, stream_lines
from shoal.node.http.rooms import ROOMS
from shoal.node.http.web import allow, attachment, json, read_parameters
from shoal.node.parts import parts_of
from shoal.runtime.terminal import moment

ROWS_AT_ONCE, LAST_TIME = 2_000, 10**11
CSV = "text/csv; charset=utf-8"

routes = web.RouteTableDef()


class ReportTime(msgspec.Struct, forbid_unknown_fields=True):
    """By default all time. The counts are of whole days in UTC, so there the range widens to those."""

    start: Epoch = msgspec.field(name="from", default=0)
    end: Epoch | None = msgspec.field(name="to", default=None)
    format: Literal["json", "csv"] = "json"

    @property
    def span(self) -> tuple[float, float]:
        checked = Range(self.start, LAST_TIME if self.end is None else self.end)
        return checked.start, checked.end


@routes.get("/v1/decisions")
@allow("analyst", "admin")
async def list_decisions(request: web.Request) -> web.StreamResponse:
    asked = read_parameters(request, ReportTime)
    with request.app[ROOMS].listings.share() as take:
        take(1)
        span, casework = asked.span, parts_of(request).casework
        record, makings = await casework.verdicts.read(DecisionRecord), await casework.made.makings()
        rows = (row for each in record.decisions(*span) for row in record.rows(each, makings))
        if asked.format == "json":
            return await stream_lines(request, _as_json(_in_parts(rows)), {"Content-Type": "application/json"})
        headers = {"Content-Type": CSV, "Content-Disposition": 'attachment; filename="shoal-decisions.csv"'}
        return await stream_lines(request, _as_csv(_in_parts(rows)), headers)


async def _in_parts(rows: Iterator[DecisionRow]) -> AsyncIterator[list[DecisionRow]]:
    while some := await asyncio.to_thread(lambda: list(islice(rows, ROWS_AT_ONCE))):
        yield some


async def _as_json(parts: AsyncIterator[list[DecisionRow]]) -> AsyncIterator[bytes]:
    before = b"["
    async for some in parts:
        yield before + msgspec.json.encode(some)[1:-1]
        before = b","
    yield b"]" if before == b"," else b"[]"


async def _as_csv(parts: AsyncIterator[list[DecisionRow]]) -> AsyncIterator[bytes]:
    yield (header := as_table(DecisionRow.__struct_fields__, ()))
    async for some in parts:
        yield (await asyncio.to_thread(as_table, DecisionRow.__struct_fields__, map(_cells, some)))[len(header) :]


def _cells(row: DecisionRow) -> Facts:
    ids = ids_cell(row.ids)
    return _present(asdict(row) | {"at": moment(row.at), "ids": ids, "other_groups": " ".join(row.other_groups)})


def _present(fields: dict[str, str | int | None]) -> Facts:
    return {name: value for name, value in fields.items() if value is not None}


@routes.get("/v1/decisions/days")
@allow("analyst", "admin")
async def count_days(request: web.Request) -> web.Response:
    asked, casework = read_parameters(request, ReportTime), parts_of(request).casework
    start, end = whole_days(*asked.span)
    with refusing():
        whole, queue = await casework.queue.whole(), await casework.queue.page(QueueFilter(full=True))
    record = await casework.verdicts.read(DecisionRecord)

    def counted() -> list[DayReport]:
        ruled_at = record.first_verdicts() if casework.settings.clock is None else {}  # a replay has its own time
        found = (each for each in whole.groups.values() if not is_made(each.id))
        alerted_at = {each.id: dict(each.noticed).get("new", each.first_seen) for each in found}
        waited_s = {id: ruled_at[id] - at for id, at in alerted_at.items() if ruled_at.get(id, -1) >= at}
        days = day_reports(queue, waited_s, record.decisions(start, end))
        return [each for each in days if day_of(start) <= each.day < day_of(end)]

    days = await asyncio.to_thread(counted)
    if asked.format == "json":
        return json(days)
    return attachment(as_table(DayReport.__struct_fields__, map(_present, map(asdict, days))), CSV, "shoal-days.csv")
