"""Accepts connections, and closes idle ones, so that they cannot use up the node's files.

A connection is idle while no handler is at work on it and nothing of an answer leaves it.
"""

import asyncio
import contextlib
import socket
import ssl
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

from aiohttp import web

from shoal.node.http.web import READ_BUFFER_BYTES, STALL_S, Handler, HttpProtocol, Refusal, next_piece, unsent_bytes
from shoal.runtime.children import open_file_limit
from shoal.runtime.duties import supervised
from shoal.runtime.memory import memory_limit
from shoal.runtime.tasks import spawn

LISTEN_BACKLOG = 2048
ACCEPTS_A_TURN = 64  # of the event loop, since each may bring a handshake
KEEP_ALIVE_S = 120.0  # after an answer. Before its first request, a connection gets STALL_S
LEAST_IDLE_S = 2.0  # when room is needed. A request that is on its way has been read by then
SWEEP_EVERY_S, FULL_PAUSE_S = 5.0, 0.1
MOST_CONNECTIONS = 1 << 15  # or half of the files that the node may open. More wait in the system's backlog
BUFFERS_BYTES, TLS_BUFFERS_BYTES = 256 << 10, 1 << 20  # that one can fill. All may take half of the memory
CROWD = 64  # connections. With fewer, their refused bodies can all be read at once
DRAINS_AT_ONCE, DRAIN_S, LONGEST_DRAIN_WAIT_S = 4, 1.0, 15.0


@dataclass
class _Connection:
    opening: asyncio.Task[object]
    idle_since: float | None
    patience_s: float
    unsent: int = 0


class Tunnelled(HttpProtocol):
    """A connection that comes through a front, which has done any TLS, and says who is at its far end."""

    def __init__(self, server: web.Server, tls: ssl.SSLContext | None, address: Any, certificate: Any) -> None:
        super().__init__(server)
        self._tls, self._address, self.certificate, self.opened_at = tls, address, certificate, time.monotonic()

    @property
    def ssl_context(self) -> ssl.SSLContext | None:
        return self._tls

    @property
    def peername(self) -> Any:
        return self._address


class Connections:
    """`divert` is offered each new connection with its address, and says whether it has taken it.

    `greeted` may name some first bytes, and what takes the connections that begin with them.
    """

    def __init__(self, tls: ssl.SSLContext | None) -> None:
        self._tls, self._open = tls, dict[web.RequestHandler, _Connection]()
        with_memory = memory_limit() // 2 // (TLS_BUFFERS_BYTES if tls else BUFFERS_BYTES)
        self._most = min(open_file_limit() // 2, with_memory, MOST_CONNECTIONS)
        self.divert: Callable[[socket.socket, str], bool] = lambda *_: False
        self.greeted: tuple[bytes, Callable[[socket.socket], None]] | None = None
        self._draining = asyncio.Semaphore(DRAINS_AT_ONCE)

    @web.middleware
    async def in_use(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if connection := self._open.get(request.protocol):
            connection.idle_since = None
        try:
            response = await handler(request)
            if len(self._open) > CROWD and not response.prepared and not request.content.is_eof():
                await self._drain_in_turn(request)
            if len(self._open) >= self._most and not response.prepared:
                response.force_close()  # so that those in constant use take turns with those that wait
            return response
        finally:
            if connection:
                connection.idle_since, connection.patience_s = time.monotonic(), KEEP_ALIVE_S

    async def _drain_in_turn(self, request: web.Request) -> None:
        """A refused body must still be read, which costs nearly what saving it would. Its sender is answered then.

        If all were read at once, each turn of the loop would take seconds, and the node would seem dead. This way a
        sender who never slows down is slowed by TCP. The rest of a body that comes slowly is read after the answer.
        """
        with contextlib.suppress(TimeoutError, Refusal):
            async with asyncio.timeout(LONGEST_DRAIN_WAIT_S), self._draining, asyncio.timeout(DRAIN_S):
                while await next_piece(request):
                    await asyncio.sleep(0)

    @contextlib.contextmanager
    def listening(self, server: web.Server, host: str, port: int) -> Iterator[None]:
        self._server, loop = server, asyncio.get_running_loop()
        found = socket.getaddrinfo(host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
        with contextlib.ExitStack() as stack:
            for family, *_, place in dict.fromkeys(found):
                listener = stack.enter_context(socket.create_server(place, family=family, backlog=LISTEN_BACKLOG))
                listener.setblocking(False)
                self._listen(listener)
                stack.callback(loop.remove_reader, listener.fileno())
            stack.callback(spawn(supervised("close idle connections", self._keep_sweeping)).cancel)
            yield

    def _listen(self, listener: socket.socket) -> None:
        if listener.fileno() >= 0:
            asyncio.get_running_loop().add_reader(listener.fileno(), self._accept, listener)

    def _accept(self, listener: socket.socket) -> None:
        with contextlib.suppress(OSError):  # such as no files left
            for _ in range(min(ACCEPTS_A_TURN, self._most - len(self._open))):
                try:
                    accepted, (address, *_) = listener.accept()
                except (BlockingIOError, ConnectionError):
                    return
                if not self.divert(accepted, address):
                    self._serve(accepted, HttpProtocol(self._server), self._tls)
            if len(self._open) < self._most:
                return
        self._make_room()
        asyncio.get_running_loop().remove_reader(listener.fileno())
        asyncio.get_running_loop().call_later(FULL_PAUSE_S, self._listen, listener)

    def has_room_beside(self, diverted: int) -> bool:
        """Whether these and the node's own are still far from the bound."""
        return 2 * (diverted + len(self._open)) < self._most

    def serve_tunnel(self, tunnel: socket.socket, address: Any, certificate: Any) -> None:
        self._serve(tunnel, Tunnelled(self._server, self._tls, address, certificate), None)

    def _serve(self, accepted: socket.socket, handler: HttpProtocol, tls: ssl.SSLContext | None) -> None:
        loop = asyncio.get_running_loop()

        async def connect() -> None:
            with contextlib.suppress(OSError):  # a reset, or a handshake that failed
                if self.greeted and await self._is_taken_by_its_greeting(accepted):
                    return
                transport, _ = await loop.connect_accepted_socket(lambda: handler, accepted, ssl=tls)
                if set_limits := getattr(transport, "set_read_buffer_limits", None):  # only TLS has this buffer
                    set_limits(READ_BUFFER_BYTES)

        self._open[handler] = _Connection(spawn(connect()), time.monotonic(), STALL_S)

    async def _is_taken_by_its_greeting(self, accepted: socket.socket) -> bool:
        loop, has_spoken = asyncio.get_running_loop(), asyncio.Event()
        with contextlib.ExitStack() as on_failure:
            on_failure.enter_context(accepted)
            loop.add_reader(accepted.fileno(), has_spoken.set)
            try:
                await has_spoken.wait()
            finally:
                loop.remove_reader(accepted.fileno())
            greeting, take = self.greeted or (b"", None)
            if take and accepted.recv(len(greeting), socket.MSG_PEEK | socket.MSG_DONTWAIT) == greeting:
                take(accepted)
                return True
            on_failure.pop_all()
        return False

    def _make_room(self) -> None:
        """Those that have never been used go first, and then those that have been idle longest."""
        idle = [(each.patience_s, -idle_s, handler) for handler, each, idle_s in self._idle() if idle_s > LEAST_IDLE_S]
        surplus = max(len(self._open) - self._most * 7 // 8, 0)
        for *_, handler in sorted(idle, key=lambda each: each[:2])[:surplus]:
            self._close(handler)

    async def _keep_sweeping(self) -> None:
        """A connection goes at the second look, so that after a pause its request is read first."""
        overdue = set[web.RequestHandler]()
        while True:
            await asyncio.sleep(SWEEP_EVERY_S)
            before, overdue = overdue, {handler for handler, each, idle_s in self._idle() if idle_s > each.patience_s}
            for handler in before & overdue:
                self._close(handler)

    def _idle(self) -> list[tuple[web.RequestHandler, _Connection, float]]:
        """Each with its idle time. It forgets those that have been closed."""
        now, idle = time.monotonic(), []
        self._open = {key: each for key, each in self._open.items() if key.transport or not each.opening.done()}
        for handler, each in self._open.items():
            if each.idle_since is not None:
                is_sending = handler.transport and handler.transport.get_write_buffer_size()
                if (unsent := unsent_bytes(handler.transport) if is_sending else 0) != each.unsent:
                    each.idle_since, each.unsent = now, unsent
                idle.append((handler, each, now - each.idle_since))
        return idle

    def _close(self, handler: web.RequestHandler) -> None:
        self._open.pop(handler).opening.cancel()
        if handler.transport:
            handler.transport.abort()
