"""A connection between two couriers, which either may have dialled and both use.

A TLS session cannot move between processes. So a line begins with a greeting in the clear, by which the node that has
accepted it knows to hand it to its courier unread.
"""

import asyncio
import itertools
import socket
import ssl
from collections.abc import Callable
from typing import cast

import msgspec
from yarl import URL

from shoal.node.rpc.channel import Channel, Kind
from shoal.node.tls import Shown

GREETING = b"GET /courier/1 HTTP/1.0\r\n\r\n"  # a node with no courier refuses it as it would any wrong request
GO_ON = b"+"


class Hello(msgspec.Struct, array_like=True):
    """Each end's first message. The one that was dialled sends its own only if it has admitted the other."""

    source: str
    target: str
    recovery: int
    peer_token: str


class _Unread(asyncio.Protocol):
    """Keeps what arrives before the channel has taken the connection over."""

    def __init__(self) -> None:
        self.data = b""

    def data_received(self, data: bytes) -> None:
        self.data += data


class Line:
    """`on_hello` must set `node` or hang up. `on_letter` hears nothing before that."""

    def __init__(self, on_hello: Callable[["Line", Hello], None], on_letter: Callable[[bytes], None]) -> None:
        self._loop = asyncio.get_running_loop()
        self.node, self.url = "", ""
        self.shown: Shown | None = None
        self.used_at, self.is_vouched_for = self._loop.time(), True
        """When it last had a letter or a ping to send, and whether a ping has followed its last letter."""
        self.quiet_ticks = 0
        self._on_hello, self._on_letter, self._numbers = on_hello, on_letter, itertools.count(1)
        self._channel, self._unread, self._pings, self._arrivals = Channel(self._receive), _Unread(), 0, 0
        self._transport: asyncio.Transport | None = None
        self._channel.takes_pieces = False

    async def dial(self, url: str, tls: ssl.SSLContext | None) -> None:
        place, loop = URL(url), self._loop
        family, *_, address = (await loop.getaddrinfo(place.raw_host, place.port, type=socket.SOCK_STREAM))[0]
        with socket.socket(family) as connection:
            connection.setblocking(False)
            await loop.sock_connect(connection, address)
            await loop.sock_sendall(connection, GREETING)
            if await loop.sock_recv(connection, len(GO_ON)) != GO_ON:
                raise ConnectionRefusedError("it has no courier")
            host = place.raw_host if tls else None
            opening = loop.create_connection(lambda: self._unread, sock=connection.dup(), ssl=tls, server_hostname=host)
            self._begin((await opening)[0])

    async def answer(self, connection: socket.socket, tls: ssl.SSLContext | None) -> None:
        """The node has seen the whole greeting arrive."""
        with connection:
            connection.setblocking(False)
            connection.recv(len(GREETING))
            connection.send(GO_ON)
            opening = self._loop.connect_accepted_socket(lambda: self._unread, connection.dup(), ssl=tls)
            self._begin((await opening)[0])

    def _begin(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.shown = Shown.of(certificate) if (certificate := transport.get_extra_info("peercert")) else None

    async def run(self) -> None:
        """Until it ends."""
        assert self._transport
        self._channel.data_received(self._unread.data)
        self._loop.call_soon(self._channel.data_received, b"")  # it reads nothing until it runs
        await self._channel.run(self._transport)

    def greet(self, hello: Hello) -> None:
        self._channel.send(Kind.CALL, next(self._numbers), msgspec.msgpack.encode(hello))

    def tell(self, letter: bytes) -> None:
        self.used_at, self.is_vouched_for = self._loop.time(), False
        self._channel.send(Kind.NOTE, next(self._numbers), letter)

    def ping(self) -> None:
        self.used_at, self.is_vouched_for = self._loop.time(), self._channel.is_drained  # a ping passes a large letter
        self._pings += 1
        self._channel.send(Kind.PING, 0)

    def tick(self) -> None:
        """Counts the ticks for which it has owed its hello, or has owed an answer and brought nothing."""
        is_quiet = not self.node or (self._pings and self._arrivals == self._channel.arrivals)
        self.quiet_ticks, self._arrivals = self.quiet_ticks + 1 if is_quiet else 0, self._channel.arrivals

    def hang_up(self) -> None:
        self.node = ""
        if self._transport:
            self._transport.abort()

    def _receive(self, kind: Kind, number: int, payload: bytes) -> None:
        if not self.node:
            self._on_hello(self, msgspec.msgpack.decode(payload, type=Hello))
            self._channel.takes_pieces, self.quiet_ticks = bool(self.node), 0
        elif kind is Kind.NOTE:
            self._on_letter(payload)
        elif kind is Kind.PING:
            self._channel.send(Kind.REPLY, 0)
        elif kind is Kind.REPLY:
            self._pings -= 1
