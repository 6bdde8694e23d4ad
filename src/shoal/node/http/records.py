"""The calls that relays make: sending records, and moving a replay clock."""

import asyncio
import codecs
import contextlib
import re
import time
import zlib
from collections.abc import Callable, Iterator
from typing import Annotated

import msgspec
import numpy as np
from aiohttp import web
from msgspec.structs import asdict

from shoal.native.lines import count_line_feeds
from shoal.node.gauges import Gauges
from shoal.node.http.web import Refusal, allow, json, next_piece, read_body, read_json
from shoal.node.parts import Parts, parts_of
from shoal.records.parse import Parsed, parse
from shoal.records.readers.files import GZIP_MARK
from shoal.records.receipt import Receipt
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import spawn
from shoal.windows.save.backlog import is_backlog
from shoal.windows.save.intake import UNTIMELY

MOST_BODY_BYTES = 16 << 20
MOST_BYTES_IN_FLIGHT = 64 << 20
SLICE_BYTES = 1 << 20
SLICE_LINES = 20_000
MOST_REJECTED = 1 << 19  # as many as fit in a batch from `shoal send`
MOST_ARRAY_COMMAS = 1 << 21  # more than a body of records has; each may part two elements, which take 60 bytes
GIVE_UP_AFTER_S = 60.0
SMALL_BYTES = 16 << 10  # such a body never waits
SAMPLE_BYTES = 2 << 10
UNZIPS_TO = 4  # times its size, about
STALLED_AFTER_S = 5.0

_ARRAY_START = re.compile(rb"(\xef\xbb\xbf)?\s*\[")
_BETWEEN_ELEMENTS = re.compile(rb"}\s*,\s*{")
_decode_array = msgspec.json.Decoder(list[msgspec.Raw]).decode

Epoch = Annotated[float, msgspec.Meta(ge=0, le=2e11)]  # past the end of the last period that a record can be in
routes = web.RouteTableDef()


@routes.post("/v1/records")
@allow("relay", "admin")
async def save_records(request: web.Request) -> web.Response:
    parts, started = parts_of(request), time.perf_counter()
    async with contextlib.AsyncExitStack() as stack:
        hold = stack.enter_context(_room(parts.gauges))
        body = await _read_in_turn(request, hold, stack)
        if body.startswith(GZIP_MARK):
            raise Refusal(400, "the body is gzipped; say so with the header Content-Encoding: gzip")
        receipt = await _save_body(parts, _as_lines(body))
    parts.dispatcher.count("clients", len(body))
    parts.gauges.note_receipt(receipt, time.perf_counter() - started)
    if receipt.rejected and not receipt.saved:
        first = receipt.rejected[0]
        return json({"error": f"nothing was saved; line {first.line}: {first.reason}", **asdict(receipt)}, 422)
    return json(receipt)


async def _read_in_turn(request: web.Request, hold: Callable[[int], None], stack: contextlib.AsyncExitStack) -> bytes:
    """A backlog waits with the rest of its body unread, so TCP slows its sender. Its turn lasts as long as `stack`."""
    keeper, size = parts_of(request).keeper, request.content_length or SLICE_BYTES
    if not SMALL_BYTES < size <= MOST_BODY_BYTES:
        return await read_body(request, MOST_BODY_BYTES, hold)
    front = await next_piece(request)
    is_zipped, newest = front.startswith(GZIP_MARK), _newest_time(front)
    if newest is None or not is_backlog(newest, keeper.liveness.now(), keeper.calendar.page):
        return await read_body(request, MOST_BODY_BYTES, hold, front)
    end_turn = await stack.enter_async_context(keeper.backlog_queue.turn(size * (UNZIPS_TO if is_zipped else 1)))
    stalled = asyncio.get_running_loop().call_later(STALLED_AFTER_S, end_turn)  # so that it keeps nobody else out
    try:
        return await read_body(request, MOST_BODY_BYTES, hold, front)
    finally:
        stalled.cancel()


def _newest_time(front: bytes) -> float | None:
    """Among the first few records of a body that begins so."""
    if front.startswith(GZIP_MARK):
        with contextlib.suppress(zlib.error):
            front = zlib.decompressobj(zlib.MAX_WBITS | 16).decompress(front, SAMPLE_BYTES)
    sample = front[:SAMPLE_BYTES]
    if start := _ARRAY_START.match(sample):
        sample = _BETWEEN_ELEMENTS.sub(b"}\n{", sample[start.end() :].replace(b"\n", b" "))
    ts = parse(sample.rpartition(b"\n")[0]).ts
    return float(ts.max()) if len(ts) else None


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
            raise RetryLater("this node is full; send the records again shortly, or to another node")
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
        raise RetryLater("saving took too long; send the records again") from None
    finally:
        while saving:  # a failed task that stayed here would keep this frame, and so the body, until a full collection
            saving.pop().cancel()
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
        untimely = [each.line for each in receipt.rejected if each.reason.startswith(UNTIMELY)]
        refused = np.isin(parsed.rows["line"], untimely)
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
