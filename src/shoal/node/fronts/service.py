"""Starts a node's fronts while they are needed, and moves senders' connections to them. See journal/every-core.md.

A TLS session cannot move between processes. So the node ends a sender's connection with an answer, and hands the next
connection from that address to a front, unread. If that turns out to be somebody else's, it becomes a tunnel.
"""

import asyncio
import contextlib
import logging
import socket
import time
from collections import Counter, deque
from functools import partial

from aiohttp import HttpVersion11, web

from shoal.node.config import Tls
from shoal.node.fronts.connection import plain_post
from shoal.node.fronts.front import serve_as_front
from shoal.node.fronts.messages import FrontStream, Gathering, GatheringTaken, hand_over, take_over
from shoal.node.fronts.taking import take
from shoal.node.http.connections import Connections, Tunnelled
from shoal.node.http.records import WAS_PLAIN
from shoal.node.http.web import Handler
from shoal.node.parts import Parts
from shoal.runtime.network import RetryLater
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.processes.pool import Correspondent
from shoal.runtime.tasks import first_done, spawn
from shoal.runtime.threads import cores_in_use

LOOK_EVERY_S = 0.5
BUSY_SHARE = 0.6  # of its core, from which the event loop needs help
LEAST_BYTES_A_SECOND, BYTES_A_REQUEST = 24 << 20, 100 << 10  # a request itself costs about as much as so many bytes
CORES_A_FRONT = 3  # the others are for the node's threads, which have twice as much to do for each record
LEAST_TUNNEL_S = 3.0  # so a sender whom a front cannot serve costs at most one handshake in that time
MOST_SILENT_LOOKS, IDLE_LOOKS, EXPECTED_LOOKS = 20, 20, 10

log = logging.getLogger(__name__)


class _FrontProcess:
    def __init__(self) -> None:
        self.hatch: socket.socket | None = None  # once it has reported
        self.connections = self.silent_looks = 0
        self.is_unwanted = asyncio.Event()


class Fronts:
    def __init__(self, tls: Tls | None, connections: Connections) -> None:
        self._tls, self._connections = tls, connections
        self._fronts, self._bytes = list[_FrontProcess](), 0
        self._expected = deque([Counter[str | None]()], EXPECTED_LOOKS)  # by address, for each recent look
        self._idle_looks = IDLE_LOOKS
        connections.divert = self._divert

    @web.middleware
    async def moving_senders(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        response, protocol = await handler(request), request.protocol
        if isinstance(protocol, Tunnelled):
            if time.monotonic() < protocol.opened_at + LEAST_TUNNEL_S:
                return response
            if not response.prepared:
                response.force_close()
        if request.get(WAS_PLAIN) and cores_in_use() > 1 and request.version == HttpVersion11:
            post = None if request.query_string else plain_post(list(request.raw_headers))
            self._bytes += BYTES_A_REQUEST + post[1] if post else 0
            if post and self._have_room:
                self._expected[-1][request.remote] += 1
                response.force_close()
        return response

    @property
    def _have_room(self) -> bool:
        is_ready = not self._idle_looks and any(each.hatch for each in self._fronts)
        return is_ready and self._connections.has_room_beside(sum(each.connections for each in self._fronts))

    def _divert(self, accepted: socket.socket, address: str) -> bool:
        """Whether a front has taken the connection."""
        expected = next((each for each in self._expected if each[address]), None)
        front = min((each for each in self._fronts if each.hatch), key=lambda each: each.connections, default=None)
        if expected and front and front.hatch:
            expected[address] -= 1
            with contextlib.suppress(OSError):
                hand_over(front.hatch, accepted)
                front.connections += 1
                return True
        return False

    async def run(self, parts: Parts) -> None:
        """They start when the loop is busy with many plain requests, and are used for as long as those stay many."""
        while True:
            began, began_cpu_s, self._bytes = time.monotonic(), time.thread_time(), 0
            await asyncio.sleep(LOOK_EVERY_S)
            seconds, cores, keeper = time.monotonic() - began, cores_in_use(), parts.keeper
            is_busy = time.thread_time() - began_cpu_s >= BUSY_SHARE * seconds and not keeper.load.is_refreshing
            are_many = self._bytes > LEAST_BYTES_A_SECOND * seconds
            self._idle_looks = 0 if are_many and (is_busy or self._fronts) else self._idle_looks + 1
            self._expected.append(Counter())
            for front in self._fronts:
                front.silent_looks += 1
                is_idle = self._idle_looks >= IDLE_LOOKS and not front.connections
                if is_idle or front.silent_looks > MOST_SILENT_LOOKS:
                    front.is_unwanted.set()
            while not self._idle_looks and len(self._fronts) * CORES_A_FRONT < cores:
                self._fronts.append(front := _FrontProcess())
                spawn(self._keep(front, parts))

    async def _keep(self, front: _FrontProcess, parts: Parts) -> None:
        """If it ends, its senders lose their connections, and send again."""
        try:
            with contextlib.ExitStack() as stack:
                stream, their_stream = map(stack.enter_context, socket.socketpair())
                hatch, their_hatch = map(stack.enter_context, socket.socketpair(type=socket.SOCK_DGRAM))
                messages = stack.enter_context(contextlib.closing(FrontStream(stream)))
                take_over(hatch, lambda tunnel, far_end: self._connections.serve_tunnel(tunnel, *far_end))
                stack.callback(asyncio.get_running_loop().remove_reader, hatch.fileno())
                mute = Correspondent(lambda _: None, lambda _: None, sockets=[their_stream, their_hatch])
                serve = partial(serve_as_front, self._tls, parts.keeper.calendar.page.id_form)
                living = parts.refresher.pool.converse(serve, mute)
                await first_done(living, self._listen(front, messages, hatch, parts), front.is_unwanted.wait())
        except (RetryLater, TaskFailed, OSError) as error:
            log.warning("A process that read records has stopped: %s", error)
        finally:
            self._fronts.remove(front)

    async def _listen(self, front: _FrontProcess, messages: FrontStream, hatch: socket.socket, parts: Parts) -> None:
        async def answer(gathering: Gathering) -> None:
            taken = GatheringTaken(gathering.number, [None] * len(gathering.first_lines))
            try:
                taken = await take(parts, gathering)
            finally:
                messages.send(taken._replace(ids=parts.keeper.calendar.page.id_form))

        while True:
            message = await messages.receive()
            front.hatch, front.silent_looks = hatch, 0
            if isinstance(message, Gathering):
                self._bytes += message.body_bytes + BYTES_A_REQUEST * len(message.first_lines)
                spawn(answer(message))
            else:
                front.connections = message
