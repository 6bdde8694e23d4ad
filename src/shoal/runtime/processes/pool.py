"""The node's side of its children: it gives each one task at a time, and keeps a few idle, with their memory warm."""

import asyncio
import pickle
import signal
import socket
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, TypeVar, cast

from shoal.runtime.network import Unavailable
from shoal.runtime.processes.child import Notes, TaskFailed
from shoal.runtime.processes.forker import Forker
from shoal.runtime.processes.frames import HEADER, FrameKind, Task, header

T = TypeVar("T")

KERNEL_COUNTS = Path("/proc/vmstat")


class Correspondent(NamedTuple):
    """`connect` is given the way to send notes to a task, once that has been sent. `hear` is given the task's notes."""

    connect: Callable[[Callable[[bytes], None]], None]
    hear: Callable[[bytes], None]


class _Child(asyncio.Protocol):
    def __init__(self, tether: socket.socket) -> None:
        self._tether, self._unread = tether, bytearray()
        self._answer: asyncio.Future[tuple[int, bytes] | None] | None = None
        self._correspondent: Correspondent | None = None
        self._transport: asyncio.Transport | None = None
        tether.setblocking(False)

    @property
    def is_alive(self) -> bool:
        return self._transport is not None and not self._transport.is_closing()

    async def run(self, task: Task, correspondent: Correspondent | None) -> object:
        loop, memory_kills = asyncio.get_running_loop(), _memory_kills()
        self._answer, self._correspondent = loop.create_future(), correspondent
        self._send(FrameKind.TASK, pickle.dumps(task, 5))
        if correspondent:
            correspondent.connect(lambda note: self._tell(note, correspondent))
        answer = await self._answer if self.is_alive else None
        self._correspondent = None
        if answer is None:
            raise _why_ended(await loop.sock_recv(self._tether, 16), _memory_kills() > memory_kills)
        value = pickle.loads(answer[1])
        if answer[0] == FrameKind.RAISED:
            raise value
        return value

    def kill(self) -> None:
        self._tether.close()
        if self._transport:
            self._transport.abort()

    def _tell(self, note: bytes, sender: Correspondent) -> None:
        if sender is self._correspondent:
            self._send(FrameKind.NOTE, note)

    def _send(self, kind: FrameKind, body: bytes) -> None:
        if self._transport and self.is_alive:
            self._transport.writelines([header(kind, body), body])

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self._finish(None)

    def data_received(self, data: bytes) -> None:
        unread, start = self._unread, 0
        unread += data
        while (first := start + HEADER.size) <= len(unread):
            size, kind = HEADER.unpack_from(unread, start)
            if first + size > len(unread):
                break
            start = first + size
            body = bytes(memoryview(unread)[first:start])
            if kind != FrameKind.NOTE:
                self._finish((kind, body))
            elif self._correspondent:
                self._correspondent.hear(body)
        del unread[:start]

    def _finish(self, answer: tuple[int, bytes] | None) -> None:
        if self._answer and not self._answer.done():
            self._answer.set_result(answer)


def _memory_kills() -> int:
    """How many processes the kernel has ended for want of memory, in any container."""
    counts = dict(line.split() for line in KERNEL_COUNTS.read_text().splitlines()) if KERNEL_COUNTS.exists() else {}
    return int(counts.get("oom_kill", 0))


def _why_ended(status: bytes, was_short_of_memory: bool) -> Exception:
    """A process that somebody else has killed, alone or with its node, says nothing about its task."""
    if not status or (int(status) == -signal.SIGKILL and not was_short_of_memory):
        return Unavailable("its process was killed")
    if int(status) == -signal.SIGKILL:
        return TaskFailed("its process ran out of memory")
    return TaskFailed(f"its process crashed ({signal.strsignal(-int(status)) if int(status) < 0 else 'it exited'})")


class Pool:
    """A task that is cancelled has its process killed, so it stops at once, even in an endless loop."""

    def __init__(self, forker: Forker, most_idle: Callable[[], int]) -> None:
        self._forker, self._most_idle = forker, most_idle
        self._idle: list[_Child] = []

    async def run(self, work: Callable[[], T], niceness: int = 0) -> T:
        """`work` and its value must pickle. Raises TaskFailed, or the passing error that `work` raised."""
        return cast(T, await self._run(Task(work, False, niceness), None))

    async def converse(self, work: Callable[[Notes], T], correspondent: Correspondent, niceness: int = 0) -> T:
        """The same, for work that sends and receives notes."""
        return cast(T, await self._run(Task(work, True, niceness), correspondent))

    async def _run(self, task: Task, correspondent: Correspondent | None) -> object:
        child = await self._take()
        try:
            value = await child.run(task, correspondent)
        except BaseException:
            child.kill()
            raise
        self._idle.append(child)
        while len(self._idle) > self._most_idle():
            self._idle.pop(0).kill()
        return value

    async def _take(self) -> _Child:
        while self._idle:
            if (child := self._idle.pop()).is_alive:
                return child
            child.kill()
        connection, tether = self._forker.fork()
        child = _Child(tether)
        try:
            await asyncio.get_running_loop().create_unix_connection(lambda: child, sock=connection)
        except BaseException:
            child.kill()
            raise
        return child
