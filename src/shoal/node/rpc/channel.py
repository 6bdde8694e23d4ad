"""Messages over one connection. Small ones share a frame, and a large one is cut up so that it delays no other.

A frame is its length and a list of pieces. It is read and written in the event loop's own callbacks, with no task in
between: a websocket cost twice as much for each call (journal/idle-cost.md).
"""

import asyncio
import contextlib
import logging
import socket
import struct
from collections import deque
from collections.abc import Callable
from enum import IntEnum

import msgspec

PIECE_BYTES = 256 << 10
MOST_FRAME_BYTES = 4 * PIECE_BYTES
KEEP_ALIVE_S = 20  # a firewall may drop an idle connection without a word
UNREADABLE = (msgspec.DecodeError, RecursionError, UnicodeDecodeError)
UPGRADE = {"Connection": "upgrade", "Upgrade": "tcp"}
LENGTH = struct.Struct(">I")

log = logging.getLogger(__name__)


class Kind(IntEnum):
    PIECE = 0  # more of this message follows
    CALL = 1
    REPLY = 2
    REFUSAL = 3
    CANCEL = 4
    PING = 5
    NOTE = 6


_Piece = tuple[Kind, int, memoryview]
_decode = msgspec.msgpack.Decoder(list[_Piece]).decode
_encode_into = msgspec.msgpack.Encoder().encode_into


class Channel(asyncio.Protocol):
    """`arrivals` counts the reads that brought anything, which is how a link tells a slow peer from a silent one.

    Unless it `takes_pieces`, it ends at a message that is larger than a frame.
    """

    def __init__(self, receive: Callable[[Kind, int, bytes], None]) -> None:
        self.arrivals, self.takes_pieces = 0, True
        self._receive, self._loop = receive, asyncio.get_running_loop()
        self._outbox = deque[_Piece]()
        self._unread = bytearray()
        self._unfinished: dict[int, list[memoryview]] = {}
        self._transport: asyncio.Transport | None = None
        self._is_due = self._is_paused = False
        self._lost = asyncio.Event()

    def send(self, kind: Kind, number: int, payload: bytes = b"") -> None:
        self._outbox.append((kind, number, memoryview(payload)))
        self._write_soon()

    @property
    def is_drained(self) -> bool:
        return not self._outbox

    async def run(self, transport: asyncio.Transport) -> None:
        """Takes over a connection from HTTP, until it ends or the peer sends something that is not a frame."""
        if transport.is_closing():
            return
        self._transport, self._http = transport, transport.get_protocol()
        transport.set_protocol(self)
        _keep_alive(transport.get_extra_info("socket"))
        self._write_soon()
        try:
            await self._lost.wait()
        finally:
            self._hang_up()

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self._lost.set()
        self._http.connection_lost(exc)

    def pause_writing(self) -> None:
        self._is_paused = True

    def resume_writing(self) -> None:
        self._is_paused = False
        self._write_soon()

    def data_received(self, data: bytes) -> None:
        self.arrivals += 1
        unread, start = self._unread, 0
        unread += data
        try:
            while self._transport and (first := start + LENGTH.size) <= len(unread):
                if (size := LENGTH.unpack_from(unread, start)[0]) > MOST_FRAME_BYTES:
                    raise msgspec.DecodeError(f"it has {size:,} bytes")
                if first + size > len(unread):
                    break
                start = first + size
                self._read(_decode(unread[first:start]))
        except UNREADABLE as error:
            log.warning("Closing a link, because a frame could not be read: %s", error)
            self._hang_up()
        del unread[:start]

    def _read(self, pieces: list[_Piece]) -> None:
        for kind, number, piece in pieces:
            if kind is Kind.PIECE:
                if not self.takes_pieces:
                    raise msgspec.DecodeError("its sender has not been admitted")
                self._unfinished.setdefault(number, []).append(piece)
            elif kind is Kind.CANCEL or number not in self._unfinished:
                self._receive(kind, number, bytes(piece))
            else:
                self._receive(kind, number, b"".join([*self._unfinished.pop(number), piece]))

    def _write_soon(self) -> None:
        if self._outbox and not self._is_due:
            self._is_due = True
            self._loop.call_soon(self._write)

    def _write(self) -> None:
        self._is_due = False
        if self._is_paused or self._transport is None or self._transport.is_closing():
            return
        pieces, size = list[_Piece](), 0
        while self._outbox and size < PIECE_BYTES:
            kind, number, rest = self._outbox.popleft()
            if len(rest) > PIECE_BYTES:
                self._outbox.append((kind, number, rest[PIECE_BYTES:]))
                kind, rest = Kind.PIECE, rest[:PIECE_BYTES]
            pieces.append((kind, number, rest))
            size += len(rest) + 16
        frame = bytearray(LENGTH.size)
        _encode_into(pieces, frame, LENGTH.size)
        LENGTH.pack_into(frame, 0, len(frame) - LENGTH.size)
        self._transport.write(frame)
        self._write_soon()

    def _hang_up(self) -> None:
        transport, self._transport = self._transport, None
        if transport:
            transport.abort()


def _keep_alive(connection: socket.socket | None) -> None:
    if connection is not None:
        with contextlib.suppress(OSError, ValueError):  # it has just been reset
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            if hasattr(socket, "TCP_KEEPIDLE"):
                connection.setsockopt(socket.SOL_TCP, socket.TCP_KEEPIDLE, KEEP_ALIVE_S)
