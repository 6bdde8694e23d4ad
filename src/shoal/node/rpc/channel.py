"""Messages over one websocket. Small ones share a frame, and a large one is cut up so that it delays no other."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable
from enum import IntEnum

import aiohttp
import msgspec
from aiohttp import web

PIECE_BYTES = 256 << 10
MOST_FRAME_BYTES = 4 * PIECE_BYTES
UNREADABLE = (msgspec.DecodeError, RecursionError, UnicodeDecodeError)

Socket = aiohttp.ClientWebSocketResponse | web.WebSocketResponse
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
_encode = msgspec.msgpack.Encoder().encode


class Channel:
    """`frames` counts what has arrived, which is how a link tells a slow peer from a silent one."""

    def __init__(self, receive: Callable[[Kind, int, bytes], None]) -> None:
        self.frames = 0
        self._receive = receive
        self._outbox = deque[_Piece]()
        self._has_mail = asyncio.Event()

    def send(self, kind: Kind, number: int, payload: bytes = b"") -> None:
        self._outbox.append((kind, number, memoryview(payload)))
        self._has_mail.set()

    @property
    def is_drained(self) -> bool:
        return not self._outbox

    async def run(self, socket: Socket) -> None:
        """Ends when the socket does, or when the peer sends something that is not a frame."""
        writer = asyncio.create_task(self._write(socket))
        unfinished: dict[int, list[memoryview]] = {}
        try:
            async for message in socket:
                if message.type is not aiohttp.WSMsgType.BINARY:
                    return
                self.frames += 1
                for kind, number, piece in _decode(message.data):
                    if kind is Kind.PIECE:
                        unfinished.setdefault(number, []).append(piece)
                    elif kind is Kind.CANCEL or number not in unfinished:
                        self._receive(kind, number, bytes(piece))
                    else:
                        self._receive(kind, number, b"".join([*unfinished.pop(number), piece]))
        except UNREADABLE as error:
            log.warning("Closing a link, because a frame could not be read: %s", error)
        finally:
            writer.cancel()

    async def _write(self, socket: Socket) -> None:
        while await self._has_mail.wait():
            pieces, size = list[_Piece](), 0
            while self._outbox and size < PIECE_BYTES:
                kind, number, rest = self._outbox.popleft()
                if len(rest) > PIECE_BYTES:
                    self._outbox.append((kind, number, rest[PIECE_BYTES:]))
                    kind, rest = Kind.PIECE, rest[:PIECE_BYTES]
                pieces.append((kind, number, rest))
                size += len(rest) + 16
            if not self._outbox:
                self._has_mail.clear()
            try:
                await socket.send_bytes(_encode(pieces))
            except (OSError, aiohttp.ClientError):
                return  # the reader finds the socket closed too
