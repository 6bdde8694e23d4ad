"""What a node and one of its fronts say to each other.

Gatherings and their answers go over a stream. Connections go either way over a pair of datagram sockets.
"""

import asyncio
import contextlib
import pickle
import socket
import struct
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from shoal.records.folding import IdForm
from shoal.records.parse import ROW, Parsed
from shoal.records.receipt import Receipt
from shoal.runtime.processes.inboxes import BUFFER_BYTES

MOST_BODY_BYTES = 1 << 20
_SIZES = struct.Struct("=3Q")  # of a pickle, and of any blob and rows that follow it
_MOST_LABEL_BYTES = 64 << 10


class Gathering(NamedTuple):
    """Requests that came with one `secret`, parsed end to end. Each has its first line's number, and its age."""

    number: int
    secret: str
    parsed: Parsed
    first_lines: list[int]
    waited_s: list[float]
    body_bytes: int


class GatheringTaken(NamedTuple):
    """Each request's receipt, if all its records were saved in their own windows.

    Any other gets the `refusal`, since a node that is full must not be sent it again. Without one, it is tunnelled.
    `ids` is the form for the requests that follow, which changes when an upgrade is finished.
    """

    number: int
    receipts: list[Receipt | None]
    refusal: str = ""
    ids: IdForm = IdForm.SPELT


class FarEnd(NamedTuple):
    """Of a client's connection: its address, and any certificate that it has shown."""

    address: tuple[Any, ...]
    certificate: dict[str, Any] | None


def _send(stream: socket.socket, message: Gathering | GatheringTaken | int) -> None:
    """It may block. A front also sends the number of its connections, every second."""
    blob, rows = b"", memoryview(b"")
    if isinstance(message, Gathering):
        parsed = message.parsed
        blob, rows = parsed.blob, parsed.rows.view(np.uint8).data
        message = message._replace(parsed=replace(parsed, blob=b"", rows=parsed.rows[:0]))
    pickled = pickle.dumps(message)
    for part in memoryview(_SIZES.pack(len(pickled), len(blob), len(rows)) + pickled), memoryview(blob), rows:
        stream.sendall(part)


def _receive(stream: socket.socket) -> Any:
    """It blocks, but copies the records only once, and without the GIL. Raises OSError if the other end has gone."""

    def read(size: int) -> bytes:
        data = b""
        while len(data) < size:
            if not (more := stream.recv(size - len(data), socket.MSG_WAITALL)):
                raise ConnectionError("it has hung up")
            data += more
        return data

    pickled, blob, rows = map(read, _SIZES.unpack(read(_SIZES.size)))
    if isinstance(message := pickle.loads(pickled), Gathering):
        return message._replace(parsed=replace(message.parsed, blob=blob, rows=np.frombuffer(rows, ROW)))
    return message


class FrontStream:
    """Either end of the stream, with a thread for each direction."""

    def __init__(self, stream: socket.socket) -> None:
        self._stream, self._reading, self._writing = stream, ThreadPoolExecutor(1), ThreadPoolExecutor(1)
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)

    def send(self, message: Gathering | GatheringTaken | int) -> None:
        """A failure shows in `receive`."""
        with contextlib.suppress(RuntimeError):  # it has been closed
            self._writing.submit(_send, self._stream, message)

    async def receive(self) -> Any:
        return await asyncio.get_running_loop().run_in_executor(self._reading, _receive, self._stream)

    def close(self) -> None:
        """The threads are awaited, so that neither uses the socket's number after it has been closed."""
        with contextlib.suppress(OSError):
            self._stream.shutdown(socket.SHUT_RDWR)
        for threads in self._reading, self._writing:
            threads.shutdown(cancel_futures=True)


def hand_over(hatch: socket.socket, connection: socket.socket, label: FarEnd | None = None) -> None:
    """Raises OSError if the other end has gone, or is too far behind. The caller then still has the connection."""
    socket.send_fds(hatch, [pickle.dumps(label)], [connection.fileno()])
    connection.close()


def take_over(hatch: socket.socket, serve: Callable[[socket.socket, Any], object]) -> None:
    """From now on, `serve` is given each connection that is handed over, with its label."""

    def take() -> None:
        try:
            label, numbers, *_ = socket.recv_fds(hatch, _MOST_LABEL_BYTES, 1)
        except OSError:
            return
        for number in numbers:  # none, if this process has no file left
            serve(socket.socket(fileno=number), pickle.loads(label))

    hatch.setblocking(False)
    asyncio.get_running_loop().add_reader(hatch.fileno(), take)
