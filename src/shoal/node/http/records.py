"""The calls that relays make: sending records, saying how far they have come, and moving a replay clock."""

import asyncio
import codecs
import contextlib
import math
import re
import time
import zlib
from collections.abc import Callable, Iterator
from functools import partial
from typing import Annotated

import msgspec
import numpy as np
from aiohttp import web
from msgspec.structs import asdict

from shoal.access.table import Role
from shoal.native.lines import count_line_feeds
from shoal.node.http.rooms import MOST_REJECTED, ROOMS
from shoal.node.http.web import (
    ROLE,
    Refusal,
    allow,
    caller,
    continuing,
    hang_up,
    json,
    next_piece,
    read_body,
    read_json,
    write,
)
from shoal.node.parts import READINESS, Parts, parts_of
from shoal.node.rejecting import sender_of
from shoal.records.parse import Parsed, parse
from shoal.records.readers.files import GZIP_MARK
from shoal.records.readers.jsontext import NotJson, elements_of
from shoal.records.readers.layout import PADDING
from shoal.records.receipt import BACKLOG_HEADER, LONGEST_LINE_BYTES, Receipt
from shoal.records.times import epoch_seconds
from shoal.records.watermark import NEVER, Watermark, Watermarks, WatermarksTaken
from shoal.refresh.delivery import Vouched, VouchingSource
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import spawn
from shoal.runtime.threads import PARSING, on_a_core
from shoal.windows.save.backlog import is_backlog
from shoal.windows.save.intake import ERASED, UNTIMELY
from shoal.windows.save.waiting import READ_AHEAD_BYTES, TurnedAway

MOST_BODY_BYTES = 16 << 20
SLICE_BYTES = 1 << 20
SLICE_LINES = 20_000
FEW_REJECTED = 100  # so many of a request's lines need no room, so a stray line is never held up by others' bad files
MOST_ARRAY_COMMAS = 1 << 21  # more than a body of records has; each may part two elements, which take 60 bytes
GIVE_UP_AFTER_S = 60.0
SMALL_BYTES = 16 << 10  # such a body never waits
FREE_SAMPLE_BYTES = 32 << 10  # so much of a body needs no room, so others' long lines never hold up a usual one
SAMPLES_BYTES = (2 << 10, FREE_SAMPLE_BYTES, 128 << 10, 512 << 10, LONGEST_LINE_BYTES + FREE_SAMPLE_BYTES)
SAMPLE_LINES = 256  # the last of a sample, since lines that are not records are slow to parse
UNZIPS_TO = 4  # times its size, about
STALLED_AFTER_S = 5.0
MOST_CONVOYED_BYTES = 768 << 10
SENDING_ROLES: tuple[Role, ...] = "relay", "admin"
ARRIVED = web.RequestKey("arrived", float)
WAS_PLAIN = web.RequestKey("was_plain", bool)  # every line was saved in its own window

_ARRAY_START = re.compile(rb"(\xef\xbb\xbf)?\s*\[")
_BETWEEN_ELEMENTS = re.compile(rb"}\s*,\s*{")
_decode_array = msgspec.json.Decoder(list[msgspec.Raw]).decode

Epoch = Annotated[float, msgspec.Meta(ge=0, le=2e11)]  # past the end of the last period that a record can be in
routes = web.RouteTableDef()


@routes.post("/v1/records")
async def save_records(request: web.Request) -> web.StreamResponse:
    """A large body is a batch by itself, and its sender may be waiting to send the next."""
    request[ARRIVED] = time.perf_counter()
    if (parts := request.app[READINESS].parts) and (size := request.content_length or 0) < MOST_CONVOYED_BYTES:
        await parts.keeper.convoys.join(size)
    if parts and request.headers.get(BACKLOG_HEADER) == "1":
        await parts.keeper.let_result_go_first()
    if parts and parts.keeper.load.pause:
        await parts.keeper.load.pause.wait()
    try:
        return await _save_records(request)
    except TurnedAway as error:
        if not (parts and (parts.keeper.live_queue.is_tight or parts.keeper.backlog_queue.is_tight)):
            raise
        reason = str(error)  # the error itself would keep the body
    await request.app[ROOMS].refusals.wait()
    raise TurnedAway(reason)


@allow(*SENDING_ROLES)
async def _save_records(request: web.Request) -> web.StreamResponse:
    parts, rooms, started = parts_of(request), request.app[ROOMS], request[ARRIVED]
    with rooms.bad_lines.share() as hold_bad_lines:
        async with contextlib.AsyncExitStack() as stack:
            body = await _read_in_turn(request, stack)
            may_collect = request.headers.get(BACKLOG_HEADER) == "1"
            receipt = await _save_body(parts, await _as_lines(body), caller(request), hold_bad_lines, may_collect)
        if not receipt.saved and _unzipped_front(body, 1):  # a piece of such a file may begin a batch of good lines
            raise Refusal(400, "the body is gzipped; say so with the header Content-Encoding: gzip")
        parts.dispatcher.count("clients", len(body))
        parts.gauges.note_receipt(receipt, time.perf_counter() - started)
        request[WAS_PLAIN] = not (receipt.late or receipt.rejected)
        del body
        return await _answer(request, receipt)


async def _answer(request: web.Request, receipt: Receipt) -> web.StreamResponse:
    """A long list of rejections is written here, so that it keeps its room until it has been read."""
    answer: object = receipt
    if is_refused := bool(receipt.rejected) and not receipt.saved:
        first = receipt.rejected[0]
        answer = {"error": f"nothing was saved; line {first.line}: {first.reason}", **asdict(receipt)}
    status = 422 if is_refused else 200
    if len(receipt.rejected) <= FEW_REJECTED:
        return json(answer, status)
    response, encoded = web.StreamResponse(status=status), msgspec.json.encode(answer)
    response.content_type, response.content_length = "application/json", len(encoded)
    try:
        await response.prepare(request)
        await write(request, response, encoded)
    except OSError:
        hang_up(request)
    return response


async def _read_in_turn(request: web.Request, stack: contextlib.AsyncExitStack) -> bytes:
    """A backlog waits with the rest of its body unread, so TCP slows its sender. Turn and room last as long as `stack`.

    Bytes are counted as they arrive and not as they are announced, so a client that stalls keeps nobody else out.
    """
    keeper, rooms, size = parts_of(request).keeper, request.app[ROOMS], request.content_length or SLICE_BYTES
    hold_body = stack.enter_context(rooms.bodies.share())

    async def hold(amount: int) -> None:
        hold_body(amount)

    async def read_live(relay: str | None = None, front: bytes = b"") -> bytes:
        if len(body := await read_body(request, MOST_BODY_BYTES, hold, front)) > SMALL_BYTES:
            await stack.enter_async_context(keeper.live_queue.saving(len(body), (request.remote, relay)))
        return body

    if not SMALL_BYTES < size <= MOST_BODY_BYTES:
        return await read_live()
    with contextlib.ExitStack() as unadmitted:
        front, first = await _read_front(request, unadmitted.enter_context(rooms.long_fronts.share()))
        size = len(front) if (has_ended := request.content.at_eof()) else size
        if len(first.rows):
            is_live = not is_backlog(max(first.ts.tolist()), keeper.liveness.clock.roughly(), keeper.calendar.page)
        else:
            is_live = has_ended  # such as one line with no line feed. Nothing more of it can come slowly
        if is_live or size <= SMALL_BYTES:
            unadmitted.close()
            return await read_live(first.relay_names[-1], front)
        unzipped = min(size * UNZIPS_TO, MOST_BODY_BYTES) if front.startswith(GZIP_MARK) else 0
        sender = request.remote, first.relay_names[-1]
        weight = keeper.backlog_queue.weight_for(sender, first.ts.item(-1)) if len(first.rows) else 1.0
        turn = keeper.backlog_queue.turn(max(size, unzipped), sender, weight)
        end_turn = await stack.enter_async_context(turn)
        read_ahead = min(size, READ_AHEAD_BYTES)  # what it may have buffered besides, whenever it waits
        hold_backlog = stack.enter_context(rooms.backlog.share(read_ahead + size + unzipped, STALLED_AFTER_S))

        async def hold_both(amount: int) -> None:
            await hold_backlog(amount)
            hold_body(amount)

        stalled = asyncio.get_running_loop().call_later(STALLED_AFTER_S, end_turn)  # so that it keeps nobody else out
        try:
            await hold_backlog(read_ahead)
            unadmitted.close()
            body = await read_body(request, MOST_BODY_BYTES, hold_both, front)
        finally:
            stalled.cancel()
        stack.enter_context(keeper.backlog_queue.limit.timing(len(body)))
        return body


async def _read_front(request: web.Request, hold: Callable[[int], None]) -> tuple[bytes, Parsed]:
    """Reads until it has a whole record, or has passed the longest. A longer body with none is not taken for live."""
    front = continuing(await next_piece(request))
    for sample_bytes in SAMPLES_BYTES:
        while front.tell() < sample_bytes and (piece := await next_piece(request)):
            if sample_bytes > FREE_SAMPLE_BYTES:
                hold(len(piece))
            front.write(piece)
        if len((first := _first_records(front.getvalue(), sample_bytes)).rows):
            break
    return front.getvalue(), first


def _unzipped_front(body: bytes, most_bytes: int) -> bytes:
    """Nothing, unless it begins as a gzip file does."""
    if body.startswith(GZIP_MARK):
        with contextlib.suppress(zlib.error):
            return zlib.decompressobj(zlib.MAX_WBITS | 16).decompress(body, most_bytes)
    return b""


def _first_records(front: bytes, sample_bytes: int = SAMPLES_BYTES[0]) -> Parsed:
    """The first few of a body that begins so."""
    sample = (_unzipped_front(front, sample_bytes) or front)[:sample_bytes]
    if start := _ARRAY_START.match(sample):
        sample = _BETWEEN_ELEMENTS.sub(b"}\n{", sample[start.end() :].replace(b"\n", b" "))
    return parse(b"\n".join(sample.rsplit(b"\n", SAMPLE_LINES + 1)[-SAMPLE_LINES - 1 : -1]))


async def _as_lines(body: bytes) -> bytes:
    """A JSON array's elements, one on each line. Any other body is taken to be lines already."""
    if not _ARRAY_START.match(body):
        return body
    if body.count(b",") > MOST_ARRAY_COMMAS:
        raise Refusal(413, f"the array has over {MOST_ARRAY_COMMAS:,} commas; split it, or send JSON Lines")
    array = body.removeprefix(codecs.BOM_UTF8).replace(b"\n", b"\r")
    with contextlib.suppress(msgspec.DecodeError, RecursionError):
        return b"\n".join(_decode_array(array))
    try:
        return b"\n".join(await asyncio.to_thread(elements_of, array))  # far slower, but one bad value spoils no other
    except NotJson:
        return body


async def _save_body(
    parts: Parts, body: bytes, token: str, hold_bad_lines: Callable[[int], None], may_collect: bool = False
) -> Receipt:
    saving, rejected = list[asyncio.Task[Receipt]](), 0
    try:
        async with asyncio.timeout(GIVE_UP_AFTER_S):
            for first_line, count, lines in _slices(body):
                await parts.parsing.take(max(len(lines) / SLICE_BYTES, count / SLICE_LINES))
                ids = parts.keeper.calendar.page.id_form
                parsed = await on_a_core(len(lines) // PARSING, partial(parse, lines, first_line, ids=ids))
                if (rejected := rejected + len(parsed.rejected)) > MOST_REJECTED:
                    raise Refusal(400, f"over {MOST_REJECTED:,} lines are not records; send JSON Lines")
                hold_bad_lines(min(len(parsed.rejected), max(rejected - FEW_REJECTED, 0)))
                sender = sender_of(parsed, lines, first_line, token)
                saving.append(spawn(_save(parts, parsed, token, sender, may_collect)))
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
        sum(each.without_facts for each in receipts),
    )


async def _save(parts: Parts, parsed: Parsed, token: str, sender: str, may_collect: bool) -> Receipt:
    parts.keeper.live_relays.note(parsed)
    if parts.keeper.calendar.settings.clock is None:
        parts.relays.note(parsed)
    receipt = await parts.keeper.intake.take(parsed, token, may_collect)
    parts.gauges.rejecting.note(sender, len(parsed.rejected), receipt)
    if receipt.over_quota:
        lines = [each.line for each in receipt.rejected if not each.reason.startswith((UNTIMELY, ERASED))]
        await parts.refresher.watermarks.note_over_quota(parsed.only(np.isin(parsed.rows["line"], lines)))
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


@routes.post("/v1/watermarks")
@allow("relay", "admin")
async def take_watermarks(request: web.Request) -> web.Response:
    """Nobody can vouch for the future, so on the wall clock a watermark reaches only to the present."""
    parts, said = parts_of(request), await read_json(request, Watermarks)
    if request[ROLE] != "admin" and any(each.ended for each in said.watermarks):
        raise Refusal(403, "ending a source needs a token of the admin role, since its lines may still be waiting")
    settings, board = parts.keeper.calendar.settings, parts.refresher.watermarks
    now = parts.keeper.liveness.now() if settings.clock is None else math.inf
    restore = await parts.refresher.last_restore.read()
    restored_at = restore.at
    await board.recall(restore)

    def is_ours(relay: str) -> bool:
        return request[ROLE] == "admin" or parts.access.gate.may_speak_for(caller(request), relay)

    vouched = [_vouched(each, said, now, restored_at) for each in said.watermarks]
    await board.vouch([each for each in vouched if is_ours(each[0])])
    if others := [relay for relay, _ in vouched if not is_ours(relay)]:
        raise Refusal(403, f"relay {others[0]} has a token of its own, so no other relay's token can vouch for it")
    gaps = [each for each in await board.gaps() if is_ours(each.relay)] if said.wants_gaps else []
    return json(WatermarksTaken(settings.window_s, restored_at or None, gaps))


def _vouched(watermark: Watermark, said: Watermarks, now: float, restored_at: float) -> tuple[str, Vouched]:
    """A sender that may have started before a restore counts only from then on.

    On a replay clock, where `now` is infinite, nothing says which times those are, except the sender's own `since`.
    """
    try:
        since, before = epoch_seconds(watermark.since), epoch_seconds(watermark.before)
    except ValueError as error:
        raise Refusal(400, "a watermark's time " + str(error).removeprefix('"ts" ')) from None
    if since > before or not (relay := watermark.relay.strip(PADDING)):
        raise Refusal(400, 'a watermark needs a relay\'s name, and "since" may not be after "before"')
    first, before = min(since, now), min(before, now)
    if (said.started or 0) < restored_at:
        since = max(since, restored_at) if now < math.inf else since if since and not said.started else before
    spans = ((since, before),) if since < before else ()
    if not watermark.source:
        return relay, Vouched(spans)
    started, heard_at = (said.started or NEVER, time.time()) if said.is_feed else (NEVER, 0.0)
    source = VouchingSource(spans, first, before, started, heard_at, before if watermark.ended else -1.0)
    return relay, Vouched(sources={watermark.source: source})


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
    page = await parts_of(request).casework.renewer.move_clock(now)
    return json({"now": page.clock})
