"""One client's connection in a front.

A front knows one kind of request, which is a plain post of records, and two answers: that all were saved, and that the
node could not save them just now. At anything else the connection becomes a tunnel to the node's own server, from the
first byte of that request on. So every rejection, and every other call, is the node's own. Saving twice is harmless.
"""

import asyncio
import re
import socket
from collections.abc import Callable
from email.utils import formatdate
from typing import NamedTuple, cast

import msgspec

from shoal.node.fronts.messages import MOST_BODY_BYTES, FarEnd, hand_over
from shoal.node.http.connections import KEEP_ALIVE_S
from shoal.node.http.console import GUARDS
from shoal.node.http.web import STALL_S, reset_if_closed
from shoal.records.receipt import Receipt
from shoal.runtime.tasks import spawn

MOST_HEAD_BYTES = 4 << 10
SLOWEST_REQUEST_S = 2.0  # the node has rules for slower ones

_HEAD = re.compile(rb"POST /v1/records HTTP/1\.1((?:\r\n[\w-]+: [!-~][ -~]*)+)")
_KNOWN = {b"authorization", b"content-length", b"host", b"accept", b"accept-encoding", b"content-type", b"user-agent"}
_GUARDS = "".join(f"{name}: {value}\r\n" for name, value in GUARDS.items())


def plain_post(fields: list[tuple[bytes, bytes]]) -> tuple[str, int] | None:
    """The secret and the body's size, if a post of records has just such headers as a front understands."""
    headers = {name.lower(): value for name, value in fields}
    is_plain = len(headers) == len(fields) and headers.pop(b"connection", b"keep-alive").lower() == b"keep-alive"
    size, (scheme, _, secret) = headers.get(b"content-length", b""), headers.get(b"authorization", b"").partition(b" ")
    if not (is_plain and {b"host"} < headers.keys() <= _KNOWN and scheme == b"Bearer" and secret.isascii()):
        return None
    return (secret.decode(), int(size)) if size.isdigit() and 0 < int(size) <= MOST_BODY_BYTES else None


class Posted(NamedTuple):
    """`answer` is told the receipt, and any reason for a 503, as in `GatheringTaken`."""

    secret: str
    body: bytes
    came_at: float
    answer: Callable[[Receipt | None, str], None]


class FrontRoom:
    """What a front's connections share: their number, and the bytes that their requests may still take."""

    def __init__(self, free_bytes: int) -> None:
        self.connections, self.free_bytes = 0, free_bytes


class FrontConnection(asyncio.Protocol):
    def __init__(self, room: FrontRoom, post: Callable[[Posted], None], hatch: socket.socket) -> None:
        self._room, self._post, self._hatch, self._loop = room, post, hatch, asyncio.get_running_loop()
        self._unread, self._secret, self._body_at, self._size = bytearray(), "", 0, 0
        self._is_posted, self._came_at = False, 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._tunnel: _Tunnel | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._room.connections += 1
        self._after(STALL_S, self._transport.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        self._room.connections -= 1
        self._end_request()
        if self._tunnel:
            self._tunnel.abort()

    def data_received(self, data: bytes) -> None:
        if self._tunnel:
            self._tunnel.write(data)
            return
        if not self._unread:
            self._came_at = self._loop.time()
            self._after(SLOWEST_REQUEST_S, self._become_tunnel)
        self._unread += data
        if self._is_posted:  # the next request has not waited for this one's answer
            self._transport.pause_reading()
        elif (self._size or self._read_head()) and len(self._unread) >= self._size:
            self._is_posted = True
            self._stop_timer()
            body = bytes(memoryview(self._unread)[self._body_at : self._size])
            self._post(Posted(self._secret, body, self._came_at, self._answer))

    def _read_head(self) -> bool:
        if (end := self._unread.find(b"\r\n\r\n", 0, MOST_HEAD_BYTES)) < 0 and len(self._unread) < MOST_HEAD_BYTES:
            return False
        head = _HEAD.fullmatch(bytes(self._unread[: max(end, 0)]))
        post = head and plain_post([line.partition(b": ")[::2] for line in head[1].split(b"\r\n")[1:]])
        if not post or post[1] > self._room.free_bytes:
            self._become_tunnel()
            return False
        self._secret, self._body_at, self._size = post[0], end + 4, end + 4 + post[1]
        self._room.free_bytes -= self._size
        return True

    def _answer(self, receipt: Receipt | None, refusal: str) -> None:
        self._is_posted = False
        if self._transport.is_closing():
            self._end_request()
            return
        is_reading = not self._transport.get_write_buffer_size()  # its earlier answers
        if receipt:
            self._respond("200 OK", receipt)
        elif refusal:
            self._respond("503 Service Unavailable\r\nRetry-After: 1", {"error": refusal})
        if self._unread or not is_reading:
            self._become_tunnel()
        else:
            self._end_request()
            self._after(KEEP_ALIVE_S, self._transport.abort)

    def _respond(self, status: str, answer: object) -> None:
        del self._unread[: self._size]
        body = msgspec.json.encode(answer)
        head = f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\nDate: {formatdate(usegmt=True)}"
        self._transport.write(f"HTTP/1.1 {status}\r\n{head}\r\n{_GUARDS}\r\n".encode() + body)

    def _end_request(self) -> None:
        """A body that has been posted keeps its room until it is answered, even if its client has gone."""
        self._stop_timer()
        if not self._is_posted:
            self._room.free_bytes += self._size
            self._size = 0

    def _after(self, delay_s: float, act: Callable[[], None]) -> None:
        self._stop_timer()
        self._timer = self._loop.call_later(delay_s, act)

    def _stop_timer(self) -> None:
        if self._timer:
            self._timer.cancel()

    def _become_tunnel(self) -> None:
        self._end_request()
        self._transport.pause_reading()
        self._tunnel, self._unread = _Tunnel(self._transport, self._unread), bytearray()
        spawn(self._tunnel.open(self._hatch))

    def pause_writing(self) -> None:
        if self._tunnel and self._tunnel.node:
            self._tunnel.node.pause_reading()

    def resume_writing(self) -> None:
        if self._tunnel and self._tunnel.node:
            self._tunnel.node.resume_reading()


class _Tunnel(asyncio.Protocol):
    """The node's side of a tunnel. It is TCP, since a reset is how the node shows that an answer is broken."""

    def __init__(self, client: asyncio.Transport, unsent: bytearray) -> None:
        self._client, self._unsent = client, unsent
        self.node: asyncio.Transport | None = None

    async def open(self, hatch: socket.socket) -> None:
        far_end = FarEnd(*map(self._client.get_extra_info, ("peername", "peercert")))
        reset_if_closed(self._client, is_on=True)
        try:
            ours, theirs = _loopback_pair()
            with theirs:
                await asyncio.get_running_loop().create_connection(lambda: self, sock=ours)
                hand_over(hatch, theirs, far_end)
        except OSError:
            self._client.abort()

    def write(self, data: bytes) -> None:
        if self.node:
            self.node.write(data)
        else:
            self._unsent += data

    def abort(self) -> None:
        if self.node:
            self.node.abort()
        self.node = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.node = cast(asyncio.Transport, transport)
        if self._client.is_closing():
            self.abort()
        else:
            self._client.resume_reading()
            self.node.write(self._unsent)

    def data_received(self, data: bytes) -> None:
        if not self._client.is_closing():
            self._client.write(data)

    def eof_received(self) -> None:
        reset_if_closed(self._client, is_on=False)
        self._client.close()
        asyncio.get_running_loop().call_later(KEEP_ALIVE_S, self._client.abort)  # if it never reads the rest

    def connection_lost(self, exc: Exception | None) -> None:
        self.node = None
        if not self._client.is_closing():
            self._client.abort()

    def pause_writing(self) -> None:
        if not self._client.is_closing():
            self._client.pause_reading()

    def resume_writing(self) -> None:
        if not self._client.is_closing():
            self._client.resume_reading()


def _loopback_pair() -> tuple[socket.socket, socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        ours = socket.create_connection(listener.getsockname(), timeout=1)
        theirs, address = listener.accept()
    if address != ours.getsockname():
        raise ConnectionError("another program has connected first")
    return ours, theirs
