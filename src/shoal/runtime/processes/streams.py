"""Notes over a stream between two processes of one node, for an end that has an event loop."""

import asyncio
import socket
from collections.abc import Callable
from typing import cast

from shoal.runtime.processes.frames import FrameKind, header, whole_frames


class NoteStream(asyncio.Protocol):
    """`hear` is given each note. Those sent before it runs wait for that, and any after its end are dropped."""

    def __init__(self, hear: Callable[[bytes], None]) -> None:
        self._hear, self._unread, self._unsent = hear, bytearray(), list[bytes]()
        self._transport: asyncio.Transport | None = None
        self._ended = asyncio.Event()

    async def run(self, connection: socket.socket) -> None:
        """Until the other end hangs up. It closes the socket."""
        with connection:
            transport, _ = await asyncio.get_running_loop().create_unix_connection(lambda: self, sock=connection)
            try:
                await self._ended.wait()
            finally:
                transport.abort()

    def send(self, note: bytes) -> None:
        if self._transport is None:
            self._unsent.append(note)
        elif not self._transport.is_closing():
            self._transport.writelines([header(FrameKind.NOTE, note), note])

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        for note in self._unsent:
            self.send(note)
        self._unsent.clear()

    def connection_lost(self, exc: Exception | None) -> None:
        self._ended.set()

    def data_received(self, data: bytes) -> None:
        self._unread += data
        for _, note in whole_frames(self._unread):
            self._hear(note)
