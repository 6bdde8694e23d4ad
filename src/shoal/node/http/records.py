"""The calls that relays make: sending records, and moving a replay clock."""

import asyncio
import codecs
import contextlib
import re
import time
from collections.abc import Callable, Iterator
from typing import Annotated

import msgspec
import numpy as np
from aiohttp import web
from msgspec.structs import asdict

from shoal.native.lines import count_line_feeds
from shoal.node.gauges import Gauges
from shoal.node.http.web import Refusal, allow, json, read_body, read_json
from shoal.node.parts import Parts, parts_of
from shoal.records.parse import Parsed, parse
from shoal.records.readers.files import GZIP_MARK
from shoal.records.receipt import Receipt
from shoal.runtime.network import Unavailable
from shoal.runtime.tasks import spawn
from shoal.windows.save.quota import over_quota

MOST_BODY_BYTES = 16 << 20
MOST_BYTES_IN_FLIGHT = 64 << 20
SLICE_BYTES = 1 << 20
SLICE_LINES = 20_000
MOST_REJECTED = 1 << 19  # as many as fit in a batch from `shoal send`
MOST_ARRAY_COMMAS = 1 << 21  # more than a body of records has; each may part two elements, which take 60 bytes
GIVE_UP_AFTER_S = 60.0

_ARRAY_START = re.compile(rb"(\xef\xbb\xbf)?\s*\[")
_decode_array = msgspec.json.Decoder(list[msgspec.Raw]).decode

Epoch = Annotated[float, msgspec.Meta(ge=0, le=2e11)]  # past the end of the last period that a record can be in
routes = web.RouteTableDef()


@routes.post("/v1/records")
@allow("relay", "admin")
async def save_records(request: web.Request) -> web.Response:
    parts, started = parts_of(request), time.perf_counter()
    with _room(parts.gauges) as hold:
        body = await read_body(request, MOST_BODY_BYTES, hold)
        if body.startswith(GZIP_MARK):
            raise Refusal(400, "the body is gzipped; say so with the header Content-Encoding: gzip")
        receipt = await _save_body(parts, _as_lines(body))
    parts.dispatcher.count("clients", len(body))
    parts.gauges.note_receipt(receipt, time.perf_counter() - started)
    if receipt.rejected and not receipt.saved:
        first = receipt.rejected[0]
        return json({"error": f"nothing was saved; line {first.line}: {first.reason}", **asdict(receipt)}, 422)
    return json(receipt)


def _as_lines(body: bytes) -> bytes:
    """A JSON array's elements, one on each line. Any other body is taken to be lines already."""
    if not _ARRAY_START.match(body):
        return body
    if body.count(b",") > MOST_ARRAY_COMMAS:
        raise Refusal(413, f"the array has over {MOST_ARRAY_COMMAS:,} commas; split it, or send JSON Lines")
    try:
        return b"\n".join(_decode_array(body.removeprefix(codecs.BOM_UTF8).replace(b"\n", b"\r")))
    except (msgspec.DecodeError, RecursionError):
        return body


@contextlib.contextmanager
def _room(gauges: Gauges) -> Iterator[Callable[[int], None]]:
    """Counts bytes as they arrive and not as they are announced, so a client that stalls keeps nobody else out."""
    held = 0

    def hold(size: int) -> None:
        nonlocal held
        if gauges.bytes_in_flight + size > MOST_BYTES_IN_FLIGHT:
            raise Unavailable("this node is full; send the records again shortly, or to another node")
        gauges.bytes_in_flight += size
        held += size

    try:
        yield hold
    finally:
        gauges.bytes_in_flight -= held


async def _save_body(parts: Parts, body: bytes) -> Receipt:
    saving, rejected = list[asyncio.Task[Receipt]](), 0
    try:
        async with asyncio.timeout(GIVE_UP_AFTER_S):
            for first_line, count, lines in _slices(body):
                await parts.parsing.take(max(len(lines) / SLICE_BYTES, count / SLICE_LINES))
                parsed = parse(lines, first_line)
                if (rejected := rejected + len(parsed.rejected)) > MOST_REJECTED:
                    raise Refusal(400, f"over {MOST_REJECTED:,} lines are not records; send JSON Lines")
                saving.append(spawn(_save(parts, parsed)))
            receipts = [await saving[0]] if len(saving) == 1 else await asyncio.gather(*saving)
    except TimeoutError:
        raise Unavailable("saving took too long; send the records again") from None
    finally:
        for task in saving:
            task.cancel()
    return Receipt(
        sum(each.saved for each in receipts),
        sum(each.late for each in receipts),
        [rejection for each in receipts for rejection in each.rejected],
        sum(each.untimely for each in receipts),
        sum(each.over_quota for each in receipts),
    )


async def _save(parts: Parts, parsed: Parsed) -> Receipt:
    parts.keeper.live_relays.note(parsed)
    if parts.keeper.calendar.settings.clock is None:
        parts.relays.note(parsed)
    receipt = await parts.keeper.intake.take(parsed)
    parts.casework.sightings.note(parsed, receipt.rejected)
    if receipt.untimely:
        too_much = over_quota(parts.keeper.calendar.settings)
        refused = np.isin(parsed.rows["line"], [each.line for each in receipt.rejected if each.reason != too_much])
        parts.gauges.note_untimely(parsed.only(refused).relays)
    return receipt


def _slices(body: bytes) -> Iterator[tuple[int, int, bytes]]:
    """Runs of whole lines, each with its first line's number and its count of lines."""
    start, line = 0, 1
    while start < len(body):
        stop = body.find(b"\n", start + SLICE_BYTES) + 1 or len(body)
        if (count := count_line_feeds(body, start, stop)) > SLICE_LINES:  # lines too short to be records
            stop = body.find(b"\n", start + SLICE_LINES) + 1 or len(body)
            count = count_line_feeds(body, start, stop)
        yield line, count, body[start:stop]
        start, line = stop, line + count


class Clock(msgspec.Struct):
    now: Epoch


@routes.post("/v1/clock")
@allow("admin")
async def move_clock(request: web.Request) -> web.Response:
    calendar, now = parts_of(request).keeper.calendar, (await read_json(request, Clock)).now
    if calendar.settings.clock is None:
        raise Refusal(400, "this cluster follows the wall clock; only one made with --clock can be moved")
    before = (await calendar.refresh()).clock or 0
    if now < before:
        raise Refusal(400, f"the clock is at {before:.3f}, and only moves forward")
    page = await calendar.update(lambda page: page.closing_at(now))
    return json({"now": page.clock})
