"""A front's life: it gathers the requests of the connections that it is handed, and parses them for its node."""

import asyncio
import contextlib
import itertools
import socket
import threading
from collections import defaultdict
from typing import NoReturn

import uvloop

from shoal.native.lines import count_line_feeds
from shoal.node.config import Tls
from shoal.node.fronts.connection import FrontConnection, FrontRoom, Posted
from shoal.node.fronts.messages import FrontStream, Gathering, GatheringTaken, take_over
from shoal.node.http.web import STALL_S
from shoal.node.tls import server_context
from shoal.records.folding import IdForm
from shoal.records.parse import parse
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater
from shoal.runtime.processes.child import Notes
from shoal.runtime.tasks import spawn

MOST_BYTES = min(64 << 20, memory_limit() // 64)  # of requests under way. Further ones go to the node
GATHER_S, GATHERED_BYTES = 0.1, 12 << 20
LEAST_LINE_BYTES = 32  # on average. A body of shorter lines is not all records, and each rejection is slow to word
REPORT_EVERY_S = 1.0


def serve_as_front(tls: Tls | None, ids: IdForm, notes: Notes) -> NoReturn:
    """The node's pool ends the process."""
    threading.Thread(target=notes.receive, daemon=True).start()  # which answers the pool's pings
    with contextlib.suppress(ConnectionError):
        uvloop.run(_Front(tls, ids, *notes.sockets).run())
    raise RetryLater("its node has hung up")


class _Front:
    def __init__(self, tls: Tls | None, ids: IdForm, stream: socket.socket, hatch: socket.socket) -> None:
        self._tls, self._stream, self._hatch = server_context(tls) if tls else None, FrontStream(stream), hatch
        self._room, self._numbers = FrontRoom(MOST_BYTES), itertools.count()
        self._gathered, self._gathered_bytes = defaultdict[str, list[tuple[Posted, int]]](list), 0
        self._under_way = dict[int, list[Posted]]()
        self._timer: asyncio.TimerHandle | None = None
        self._ids = ids

    async def run(self) -> None:
        take_over(self._hatch, lambda accepted, _: spawn(self._serve(accepted)))
        spawn(self._keep_reporting())
        while True:
            taken: GatheringTaken = await self._stream.receive()
            self._ids = taken.ids
            for each, receipt in zip(self._under_way.pop(taken.number), taken.receipts, strict=True):
                each.answer(receipt, taken.refusal)

    async def _keep_reporting(self) -> None:
        while True:
            self._stream.send(self._room.connections)
            await asyncio.sleep(REPORT_EVERY_S)

    async def _serve(self, accepted: socket.socket) -> None:
        with contextlib.suppress(OSError):  # a reset, or a handshake that failed
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: FrontConnection(self._room, self._gather, self._hatch),
                accepted,
                ssl=self._tls,
                ssl_handshake_timeout=STALL_S if self._tls else None,
            )

    def _gather(self, posted: Posted) -> None:
        lines = count_line_feeds(posted.body, 0, len(posted.body)) + 1
        if (lines - 1) * LEAST_LINE_BYTES > len(posted.body):
            posted.answer(None, "")
            return
        self._gathered[posted.secret].append((posted, lines))
        self._gathered_bytes += len(posted.body)
        self._timer = self._timer or asyncio.get_running_loop().call_later(GATHER_S, self._send)
        if self._gathered_bytes >= GATHERED_BYTES:
            self._timer.cancel()
            self._send()

    def _send(self) -> None:
        self._timer, self._gathered_bytes = None, 0
        while self._gathered:
            secret, some = self._gathered.popitem()
            body, number = b"\n".join(each.body for each, _ in some), next(self._numbers)
            first_lines = list(itertools.accumulate((lines for _, lines in some[:-1]), initial=1))
            parsed, now = parse(body, ids=self._ids), asyncio.get_running_loop().time()
            self._under_way[number] = [each._replace(body=b"") for each, _ in some]
            waited_s = [now - each.came_at for each, _ in some]
            self._stream.send(Gathering(number, secret, parsed, first_lines, waited_s, len(body)))
