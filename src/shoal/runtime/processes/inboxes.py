"""Lets the children that share one piece of work send each other messages, without their node in between.

Each has an inbox, which is a pair of datagram sockets: it reads one end, and all the others write to the other.
"""

import contextlib
import select
import socket
import struct
import sys
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Sequence

from shoal.runtime.network import RetryLater

PIECE_BYTES = 64 << 10
BUFFER_BYTES = 4 << 20  # or as much as the system allows
WAIT_MS = 200
_PIECE = struct.Struct("=H?")  # its sender, and whether it ends a message


@contextlib.contextmanager
def inboxes_for(children: int) -> Iterator[list[list[socket.socket]]]:
    """The sockets that each child makes its `Inbox` from. Only on Linux are there any, since datagrams wait there."""
    with contextlib.ExitStack() as stack:
        if children <= 1 or sys.platform != "linux":
            yield []
            return
        pairs = [tuple(map(stack.enter_context, socket.socketpair(type=socket.SOCK_DGRAM))) for _ in range(children)]
        for reading, writing in pairs:
            stack.callback(reading.shutdown, socket.SHUT_RDWR)  # which ends the wait of a child that lives on
            writing.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
        yield [[reading, *(writing for _, writing in pairs)] for reading, _ in pairs]


class Inbox:
    """That of the child with this `number`. It reads whenever it waits, so two that write cannot block each other.

    `on_waiting` is told the seconds of each wait, of which none is long.
    """

    def __init__(self, sockets: Sequence[socket.socket], number: int, on_waiting: Callable[[float], None]) -> None:
        self._own, *self._others = sockets
        self._number, self._on_waiting = number, on_waiting
        self._unsent = defaultdict[int, deque[memoryview]](deque)
        self._unfinished, self._arrived = defaultdict[int, list[memoryview]](list), deque[bytes]()

    def send(self, number: int, message: bytes) -> None:
        """What does not fit in that child's inbox waits for `flush`."""
        self._unsent[number].append(memoryview(message))
        self._write(number)

    def flush(self) -> None:
        while self._unsent:
            self._wait()

    def receive(self) -> bytes:
        while not self._arrived:
            self._wait()
        return self._arrived.popleft()

    def _wait(self) -> None:
        (poll := select.poll()).register(self._own, select.POLLIN)
        for number in self._unsent:
            poll.register(self._others[number], select.POLLOUT)
        began, ready = time.monotonic(), poll.poll(WAIT_MS)
        self._on_waiting(time.monotonic() - began)
        if any(events & select.POLLHUP for _, events in ready):
            raise RetryLater("its task was stopped")
        for number in list(self._unsent):
            self._write(number)
        self._read()

    def _write(self, number: int) -> None:
        unsent = self._unsent[number]
        try:
            while unsent:
                head = _PIECE.pack(self._number, is_last := len(unsent[0]) <= PIECE_BYTES)
                self._others[number].sendmsg([head, unsent[0][:PIECE_BYTES]], (), socket.MSG_DONTWAIT)
                if is_last:
                    unsent.popleft()
                else:
                    unsent[0] = unsent[0][PIECE_BYTES:]
        except BlockingIOError:
            return
        except OSError as error:
            raise RetryLater(f"another process of its seat cannot be reached ({error})") from error
        del self._unsent[number]

    def _read(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while piece := self._own.recv(_PIECE.size + PIECE_BYTES, socket.MSG_DONTWAIT):
                sender, is_last = _PIECE.unpack_from(piece)
                self._unfinished[sender].append(memoryview(piece)[_PIECE.size :])
                if is_last:
                    self._arrived.append(b"".join(self._unfinished.pop(sender)))
