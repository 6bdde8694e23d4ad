"""Empties a spool into a cluster, for as long as its source runs and through any outage."""

import asyncio
import re
from collections.abc import Callable, Coroutine, Iterable, Iterator
from http import HTTPStatus
from pathlib import Path

import msgspec
import xxhash

from shoal.client.cluster import WARN_EVERY_S, Cluster, Refused
from shoal.client.feeds.spool import Spool
from shoal.client.sender import CHUNK_BYTES, Sent
from shoal.records.readers.chunk import Chunk
from shoal.records.receipt import Receipt, RejectedLine
from shoal.runtime.errors import CommandError
from shoal.runtime.signals import STOP_SIGNALS
from shoal.runtime.tasks import first_done, together
from shoal.runtime.terminal import note, size

BATCHES_AT_ONCE = 8
REOPEN_S = 1.0
LAST_DELIVERY_S = 3.0  # well within the 10 s that service managers wait before they kill
_BODY_REFUSED = (HTTPStatus.BAD_REQUEST, HTTPStatus.REQUEST_ENTITY_TOO_LARGE)


def usual_spool(directory: Path, label: str, source: str) -> Path:
    """In the cluster's folder, since a checkpoint says what one cluster has been given."""
    if not directory.is_dir():
        raise CommandError(f"{directory} is not a folder; name the folder that holds cluster.json")
    name = re.sub(r"[^\w.-]", "_", label)[:40]
    return directory / "feeds" / f"{name}-{xxhash.xxh32_hexdigest(source.encode(errors='surrogateescape'))}"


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
        if spool.waiting_bytes:
            note(f"{size(spool.waiting_bytes)} wait in {folder}; the next run sends them")
    return msgspec.structs.replace(delivery.sent, rejected=spool.rejected)


class Delivery:
    """`directory` is read again after each failure, so new nodes and a new token need no restart."""

    def __init__(self, spool: Spool, directory: Path) -> None:
        self._spool, self._directory = spool, directory
        self._trouble: str | None = None
        self.sent = Sent(0, 0, 0)

    async def run(self) -> None:
        while True:
            try:
                async with Cluster.open(self._directory) as cluster:
                    while True:
                        await self._deliver_oldest(cluster)
            except CommandError as error:
                if self._trouble != (trouble := re.sub(r"[0-9]+", "", str(error))):
                    note(f"{error}; lines wait in the spool")
                self._trouble = trouble
                await asyncio.sleep(REOPEN_S)

    async def emptied(self) -> None:
        while self._spool.waiting_bytes:
            await asyncio.sleep(0.02)

    async def _deliver_oldest(self, cluster: Cluster) -> None:
        self._spool.filled.clear()
        if not (chunks := self._spool.oldest(BATCHES_AT_ONCE * CHUNK_BYTES)):
            await self._spool.filled.wait()
            return
        batches = list(_batches(chunks.values()))
        receipts = await together(_save(cluster, batch) for batch in batches)
        for batch, receipt in zip(batches, receipts, strict=True):
            self._account(batch, receipt)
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


async def _save(cluster: Cluster, batch: Chunk) -> Receipt:
    try:
        return await cluster.save(batch.body, patience_s=WARN_EVERY_S)
    except Refused as refusal:
        if refusal.status not in _BODY_REFUSED:
            raise
        return Receipt(0, 0, [RejectedLine(line + 1, refusal.reason) for line in range(len(batch.lines))])


def _batches(chunks: Iterable[Chunk]) -> Iterator[Chunk]:
    """Joins the many small chunks that an outage leaves."""
    source, body, lines = "", bytearray(), list[int]()
    for chunk in chunks:
        if body and (chunk.source != source or len(body) + len(chunk.body) > CHUNK_BYTES):
            yield Chunk(source, bytes(body), lines)
            body, lines = bytearray(), []
        source = chunk.source
        body += chunk.body.removesuffix(b"\n") + b"\n"
        lines += chunk.lines
    yield Chunk(source, bytes(body), lines)
