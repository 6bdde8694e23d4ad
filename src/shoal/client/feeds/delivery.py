"""Empties a spool into a cluster, for as long as its source runs and through any outage. Live records go first."""

import asyncio
import math
import re
import time
from collections.abc import Callable, Coroutine, Iterable, Iterator
from http import HTTPStatus
from itertools import count, groupby, takewhile
from pathlib import Path

import msgspec

from shoal.client.cluster import WARN_EVERY_S, Cluster, Refused
from shoal.client.congestion import backlog_shares
from shoal.client.extents import saved_times
from shoal.client.feeds.spool import Numbered, Spool, up_to
from shoal.client.sender import CHUNK_BYTES, Sent
from shoal.client.watermarks import Voucher, source_name
from shoal.records.parse import parse
from shoal.records.readers.chunk import Chunk
from shoal.records.receipt import Receipt, RejectedLine
from shoal.records.watermark import WatermarksTaken
from shoal.runtime.errors import CommandError
from shoal.runtime.signals import STOP_SIGNALS
from shoal.runtime.tasks import first_done, together
from shoal.runtime.terminal import note, size

ROUND_BYTES = 8 * CHUNK_BYTES
LIVE_FOR_S = 10.0  # older records are backlog
RECENT_S = 900.0  # the usual horizon; the newest result needs this part of a backlog
LOOK_AGAIN_S = 1.0
REOPEN_S = 1.0
LAST_DELIVERY_S = 3.0  # well within the 10 s that service managers wait before they kill
_ALIAS_FIELD = b'"same_as"'
_BODY_REFUSED = (HTTPStatus.BAD_REQUEST, HTTPStatus.REQUEST_ENTITY_TOO_LARGE)


def usual_spool(directory: Path, label: str, source: str) -> Path:
    """In the cluster's folder, since a checkpoint says what one cluster has been given."""
    if not directory.is_dir():
        raise CommandError(f"{directory} is not a folder; name the folder that holds cluster.json")
    return directory / "feeds" / source_name(label, source)


async def run_feed(source: Callable[[Spool], Coroutine[None, None, None]], folder: Path, directory: Path) -> Sent:
    """Runs until SIGINT or SIGTERM. What is still in the spool then is sent by the next run."""
    stop = asyncio.Event()
    for number in STOP_SIGNALS:
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    with Spool.open(folder) as spool:
        delivery = Delivery(spool, directory)
        filling, emptying = asyncio.create_task(source(spool)), asyncio.create_task(delivery.run())
        await first_done(filling, asyncio.shield(emptying), stop.wait())
        await asyncio.wait([filling])
        await first_done(emptying, delivery.emptied(), timeout_s=LAST_DELIVERY_S)
        await asyncio.wait([emptying])
        in_memory = spool.only_in_memory_bytes
        if on_disk := spool.waiting_bytes - in_memory:
            note(f"{size(on_disk)} wait in {folder}; the next run sends them")
        if in_memory:
            note(f"warning: {size(in_memory)} found no room in {folder}, and are lost unless a log has them")
    return msgspec.structs.replace(delivery.sent, rejected=spool.rejected)


class Delivery:
    """`directory` is read again after each failure, so new nodes and a new token need no restart."""

    def __init__(self, spool: Spool, directory: Path) -> None:
        self._spool, self._directory = spool, directory
        self._trouble: str | None = None
        self._under_way, self._searched = set[int](), 0
        self._voucher: Voucher | None = None
        self.sent = Sent(0, 0, 0)

    async def run(self) -> None:
        while True:
            try:
                async with Cluster.open(self._directory) as cluster:
                    voucher = self._voucher = Voucher(cluster, None, self._started, self._note_answer)
                    await voucher.begin(timeout_s=REOPEN_S)
                    saying = voucher.keep_saying(self._spool.watermarks)
                    await together([self._send_live(cluster), self._send_backlog(cluster), saying])
            except CommandError as error:
                if self._trouble != (trouble := re.sub(r"[0-9]+", "", str(error))):
                    note(f"{error}; lines wait in the spool")
                self._trouble, self._voucher = trouble, None
                await asyncio.sleep(REOPEN_S)

    async def emptied(self) -> None:
        """Ends once the spool is empty, and the cluster has been told how far that takes its relays."""
        while self._spool.waiting_bytes:
            await asyncio.sleep(0.02)
        if self._voucher:
            await self._voucher.say(self._spool.watermarks())

    def _started(self) -> float:
        return self._spool.progress.state.started

    def _note_answer(self, taken: WatermarksTaken) -> None:
        self._spool.progress.window_s = taken.window_s
        self._spool.note_restore(taken.restored_at or 0)

    async def _send_live(self, cluster: Cluster) -> None:
        while True:
            await self._deliver(cluster, up_to(ROUND_BYTES, self._younger_than(LIVE_FOR_S)), is_backlog=False)

    async def _send_backlog(self, cluster: Cluster) -> None:
        """First what the newest result covers, then from the oldest on, since that is the first to grow too old.

        Every round takes some of the oldest, so they never wait for good.
        """
        round_bytes = ROUND_BYTES
        while True:
            if self._spool.waiting_bytes > ROUND_BYTES:
                await self._send_aliases_ahead(cluster)
            chunks = up_to(round_bytes, filter(_is_backlog, self._younger_than(RECENT_S)))
            oldest = (each for each in self._free(self._spool.oldest_first()) if each[0] not in chunks)
            chunks |= up_to(round_bytes - sum(len(each.body) for each in chunks.values()), oldest)
            round_bytes = _next_round_bytes(chunks)
            await self._deliver(cluster, chunks, is_backlog=True)

    async def _send_aliases_ahead(self, cluster: Cluster) -> None:
        """They say whose the live messages are. Each is sent again in its turn, and is accounted for only then."""
        last = self._spool.last_number
        while self._searched < last and (chunks := up_to(ROUND_BYTES, self._spool.oldest_first(self._searched))):
            if aliases := [each for each in map(_aliases_in, chunks.values()) if each.body]:
                batches = _batches(enumerate(aliases))
                await together(_save(cluster, batch, is_backlog=False) for _, batch in batches)
            self._searched = max(chunks)
            await asyncio.sleep(0)

    def _younger_than(self, age_s: float) -> Iterator[Numbered]:
        return takewhile(lambda each: _age_s(each[1]) < age_s, self._free(self._spool.newest_first()))

    def _free(self, chunks: Iterable[Numbered]) -> Iterator[Numbered]:
        return (each for each in chunks if each[0] not in self._under_way)

    async def _deliver(self, cluster: Cluster, chunks: dict[int, Chunk], is_backlog: bool) -> None:
        """With nothing to send, it waits until there may be: a chunk can also become backlog by growing old."""
        if not chunks:
            if self._spool.is_full:
                self._spool.catch_up()
            await self._spool.filled.after(self._spool.filled.count, LOOK_AGAIN_S)
            return
        progress = self._spool.progress
        # Each batch is of chunks that follow one another in one run, so that it vouches for one stretch of time.
        rows = groupby(enumerate(sorted(chunks)), lambda each: (each[1] - each[0], progress.run_of(each[1])))
        batches = [batch for _, row in rows for batch in _batches((number, chunks[number]) for _, number in row)]
        self._under_way.update(chunks)
        try:
            receipts = await together(_save(cluster, batch, is_backlog) for _, batch in batches)
        finally:
            self._under_way.difference_update(chunks)
        for (numbers, batch), receipt in zip(batches, receipts, strict=True):
            if isinstance(receipt, Refused):
                progress.note_refused(numbers)
                lines = range(1, len(batch.lines) + 1)
                self._account(batch, Receipt(0, 0, [RejectedLine(line, receipt.reason) for line in lines]))
            else:
                progress.note_delivered(numbers, saved_times(batch.body, receipt))
                self._account(batch, receipt)
        if progress.has_changed:
            self._spool.catch_up()  # what the chunks have shown is stored before they go
        self._spool.remove(chunks)
        if self._trouble:
            self._trouble = None
            note("the cluster takes lines again")

    def _account(self, batch: Chunk, receipt: Receipt) -> None:
        self.sent.add(receipt)
        if receipt.rejected:
            lines = batch.body.split(b"\n")
            kept = [
                (RejectedLine(batch.file_line(each.line), each.reason), lines[each.line - 1])
                for each in receipt.rejected
            ]
            self._spool.keep_rejected(batch.source, kept)


def _age_s(chunk: Chunk) -> float:
    """By its last line, or else by any. A chunk with no record is taken for old."""
    for lines in (chunk.body[chunk.body.rfind(b"\n", 0, -1) + 1 :], chunk.body):
        if len(ts := parse(lines).ts):
            return time.time() - float(ts.max())
    return math.inf


def _next_round_bytes(chunks: dict[int, Chunk]) -> int:
    """It goes by the newest of these that follow one another, since a round may also have some of the oldest."""
    run = list(takewhile(chunks.__contains__, count(max(chunks, default=0), -1)))
    if len(run) < 2 or not math.isfinite(chat_s := _age_s(chunks[run[-1]]) - _age_s(chunks[run[0]])):
        return ROUND_BYTES
    return int(ROUND_BYTES * backlog_shares(sum(len(chunks[each].body) for each in run[:-1]), chat_s))


def _is_backlog(numbered: Numbered) -> bool:
    return _age_s(numbered[1]) >= LIVE_FOR_S


def _aliases_in(chunk: Chunk) -> Chunk:
    if _ALIAS_FIELD not in chunk.body:
        return Chunk(chunk.source, b"", [])
    return chunk.only([at for at, line in enumerate(chunk.body.split(b"\n"), 1) if _ALIAS_FIELD in line])


async def _save(cluster: Cluster, batch: Chunk, is_backlog: bool) -> Receipt | Refused:
    """A whole body may be refused, as by a proxy."""
    try:
        return await cluster.save(batch.body, patience_s=WARN_EVERY_S, is_backlog=is_backlog)
    except Refused as refusal:
        if refusal.status not in _BODY_REFUSED:
            raise
        return refusal


def _batches(chunks: Iterable[Numbered]) -> Iterator[tuple[range, Chunk]]:
    """Joins the many small chunks that an outage leaves. Their numbers follow one another."""
    source, body, lines, numbers = "", bytearray(), list[int](), range(0)
    for number, chunk in chunks:
        if body and (chunk.source != source or len(body) + len(chunk.body) > CHUNK_BYTES):
            yield numbers, Chunk(source, bytes(body), lines)
            body, lines = bytearray(), []
        source, numbers = chunk.source, range(numbers.start if body else number, number + 1)
        body += chunk.body.removesuffix(b"\n") + b"\n"
        lines += chunk.lines
    yield numbers, Chunk(source, bytes(body), lines)
