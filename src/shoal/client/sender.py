"""Streams chunks of records into a cluster, several at a time, in bounded memory."""

import asyncio
import concurrent.futures
import itertools
import math
import random
import threading
from collections.abc import Callable, Iterable, Iterator

import msgspec

from shoal.client.cluster import Cluster
from shoal.client.extents import saved_times
from shoal.client.rejects import REJECTED_FILE, Rejects
from shoal.client.sent_times import SentTimes
from shoal.client.watermarks import Voucher
from shoal.records.readers.files import Chunk
from shoal.records.receipt import Receipt
from shoal.runtime.terminal import progress

CHUNK_BYTES = 1 << 20
MOST_IN_FLIGHT = 128
VOUCHING_S = 20.0  # nobody will repeat these watermarks, so they outwait a node that hangs


class Sent(msgspec.Struct, omit_defaults=True):
    """The sums of the receipts. The last three are not printed when 0.

    `untimely` and `over_quota` are among the `rejected`, and `without_facts` among the `saved`.
    """

    saved: int
    late: int
    rejected: int
    untimely: int = 0
    over_quota: int = 0
    without_facts: int = 0

    def add(self, receipt: Receipt) -> None:
        """All but its rejected lines, which are counted where they are reported."""
        self.saved += receipt.saved
        self.late += receipt.late
        self.untimely += receipt.untimely
        self.over_quota += receipt.over_quota
        self.without_facts += receipt.without_facts


async def send_chunks(
    cluster: Cluster,
    chunks: Iterable[Chunk],
    timeout_s: float = math.inf,
    complete_to: float | None = 0.0,
    is_whole: Callable[[], bool] = lambda: True,
) -> Sent:
    """Returns once every line is saved, or reported as rejected.

    If reading fails, what was read before is still saved. Otherwise, if the input `is_whole`, it then vouches for the
    time that it covers, and up to `complete_to`. If that is None, it vouches for nothing.
    """
    saves: asyncio.Queue[tuple[Chunk, asyncio.Task[Receipt]] | None] = asyncio.Queue()
    room = asyncio.Semaphore(_in_flight(len(cluster.urls)))
    started: set[asyncio.Task[Receipt]] = set()

    async def read() -> None:
        source = iter(chunks)
        try:
            for turn in itertools.count(random.randrange(len(cluster.urls))):
                await room.acquire()
                if (chunk := await _next_in_thread(source)) is None:
                    return
                save = asyncio.create_task(_save(cluster, chunk, turn, timeout_s))
                started.add(save)
                saves.put_nowait((chunk, save))
        finally:
            saves.put_nowait(None)

    voucher, vouching_s = Voucher(cluster), min(timeout_s, VOUCHING_S)
    reader = asyncio.create_task(read())
    sent, rejects = Sent(0, 0, 0), Rejects()
    times: SentTimes | None = None
    try:
        with progress("sending", unit="B") as bar:
            while item := await saves.get():
                chunk, save = item
                receipt = await save
                started.remove(save)
                room.release()
                _report(chunk, receipt, rejects)
                sent.add(receipt)
                is_log = complete_to is not None and not chunk.source.endswith(REJECTED_FILE)
                if is_log and (saved := list(saved_times(chunk.body, receipt))):
                    if times is None and (gaps := await voucher.begin(True, vouching_s)) is not None:
                        times = SentTimes(gaps)
                    if times is None:
                        complete_to = None
                    else:
                        times.note(chunk.source, saved)
                sent.rejected = rejects.count
                bar.update(len(chunk.body))
        await reader
        if times and is_whole():
            await voucher.say(times.watermarks(complete_to or 0.0), vouching_s)
    finally:
        for task in (reader, *started):
            task.cancel()
        await asyncio.gather(reader, *started, return_exceptions=True)
    return sent


def _in_flight(nodes: int) -> int:
    """A batch that is not full waits longer in a larger cluster. In a small one, more would only delay others."""
    return min(nodes * max(2, nodes - 1), MOST_IN_FLIGHT)


async def _save(cluster: Cluster, chunk: Chunk, node: int, timeout_s: float) -> Receipt:
    return await cluster.save(chunk.body, node, timeout_s=timeout_s) if chunk.body else Receipt(0, 0, [])


def _report(chunk: Chunk, receipt: Receipt, rejects: Rejects) -> None:
    refused = [(chunk.file_line(each.line), each.reason) for each in receipt.rejected]
    for line, reason in sorted(refused + [(each.line, each.reason) for each in chunk.rejected]):
        rejects.report(chunk.source, line, reason)


async def _next_in_thread(source: Iterator[Chunk]) -> Chunk | None:
    """A daemon thread, since an executor's would keep the process alive while it waits on an idle pipe."""
    outcome: concurrent.futures.Future[Chunk | None] = concurrent.futures.Future()
    outcome.set_running_or_notify_cancel()

    def read() -> None:
        try:
            outcome.set_result(next(source, None))
        except Exception as error:
            outcome.set_exception(error)

    threading.Thread(target=read, daemon=True).start()
    return await asyncio.wrap_future(outcome)
