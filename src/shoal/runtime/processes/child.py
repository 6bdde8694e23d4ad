"""A child's life: it runs the node's tasks one at a time, until the node hangs up."""

import contextlib
import gc
import logging
import os
import pickle
import resource
import select
import socket
import threading
import time
from pathlib import Path
from typing import NoReturn

from shoal.runtime.errors import described, is_machine_trouble
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater
from shoal.runtime.processes.frames import HEADER, SECONDS, FrameKind, Task, header
from shoal.runtime.tasks import PASSING

MOST_OF_MEMORY = 0.75  # the rest is the node's
JOINED_UP_TO_BYTES = 1 << 16  # a note's header goes in the same write, so that its reader is woken once
LONG_WAIT_S = 0.1

log = logging.getLogger(__name__)


class TaskFailed(Exception):
    """The work itself raised an error, or its process died or came to a standstill. Slowness never gives this."""


class Notes:
    """The child's end of its socket. If the node has gone, the process ends. `sockets` came with its task.

    A task may also have notes with a second process, `beside` the node. If that has gone, only the task ends.
    """

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self.sockets: list[socket.socket] = []
        self._rested_at = 0.0  # when the task began, and later by all that it has waited

    def begin(self) -> None:
        self._rested_at = time.monotonic()
        self.send(b"", FrameKind.BEGUN)

    def note_wait(self, seconds: float) -> None:
        """For a task that waits for something other than a note, and would otherwise seem to work or to hang."""
        self._rested_at += seconds
        if seconds >= LONG_WAIT_S:
            self._tell_work()

    def _tell_work(self) -> None:
        self.send(SECONDS.pack(time.monotonic() - self._rested_at), FrameKind.PING)

    def send(self, body: bytes, kind: FrameKind = FrameKind.NOTE, beside: socket.socket | None = None) -> None:
        way, head = beside or self._connection, header(kind, body)
        try:
            for part in (head + body,) if len(body) <= JOINED_UP_TO_BYTES else (head, body):
                way.sendall(part)
        except ConnectionError:
            self._end_without(way)

    def receive(self, kind: FrameKind = FrameKind.NOTE, beside: socket.socket | None = None) -> bytes:
        """The next frame of this kind, from either. Notes that came after their task had ended are passed over."""
        while True:
            began = time.monotonic()
            way = self._first_to_speak(beside) if beside else self._connection
            size, its_kind = HEADER.unpack(self._read(way, HEADER.size))
            self._rested_at += time.monotonic() - began
            body = self._read(way, size)
            if its_kind == kind:
                return body
            if its_kind == FrameKind.PING and kind == FrameKind.NOTE:
                self._tell_work()
            elif its_kind == FrameKind.STOP and kind == FrameKind.NOTE:
                raise RetryLater("its task was stopped")

    def _first_to_speak(self, beside: socket.socket) -> socket.socket:
        poll = select.poll()
        for each in self._connection, beside:
            poll.register(each, select.POLLIN)
        return self._connection if self._connection.fileno() in dict(poll.poll()) else beside

    def _read(self, way: socket.socket, size: int) -> bytes:
        data = b""
        with contextlib.suppress(ConnectionError):
            while len(data) < size and (more := way.recv(size - len(data), socket.MSG_WAITALL)):
                data += more
        return data if len(data) == size else self._end_without(way)

    def _end_without(self, way: socket.socket) -> NoReturn:
        if way is self._connection:
            os._exit(0)
        raise RetryLater("the process that carries its payloads has hung up")


def serve(connection: socket.socket, hatch: socket.socket) -> None:
    _limit_memory()
    notes = Notes(connection)
    while True:
        # Linux keeps a priority for each thread, and only root may raise one again.
        (thread := threading.Thread(target=_run, args=(notes.receive(FrameKind.TASK), notes, hatch))).start()
        thread.join()


def _limit_memory() -> None:
    """Alone, a child gets MemoryError at its limit. If several run out together, the kernel ends one, not the node."""
    most = int(memory_limit() * MOST_OF_MEMORY)
    resource.setrlimit(resource.RLIMIT_DATA, (most, resource.getrlimit(resource.RLIMIT_DATA)[1]))
    _rank_for_the_kernel(is_urgent=False)


def _rank_for_the_kernel(is_urgent: bool) -> None:
    """If memory runs out, children that are idle or have given up priority are ended before the others."""
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("600" if is_urgent else "1000")


def _run(pickled: bytes, notes: Notes, hatch: socket.socket) -> None:
    notes.begin()
    is_seat = False
    try:
        task: Task = pickle.loads(pickled)
        is_seat = task.takes_notes
        if task.sockets:
            notes.sockets = [socket.socket(fileno=each) for each in socket.recv_fds(hatch, 1, task.sockets)[1]]
        with contextlib.suppress(PermissionError):
            os.nice(task.niceness)
        _rank_for_the_kernel(is_urgent=task.niceness <= 0)
        kind, answer = FrameKind.RETURNED, pickle.dumps(task.work(notes) if task.takes_notes else task.work(), 5)
    except PASSING as error:
        kind, answer = FrameKind.RAISED, pickle.dumps(error)
    except Exception as error:
        log.exception("An analysis failed.")
        blame = RetryLater if is_machine_trouble(error) else TaskFailed
        kind, answer = FrameKind.RAISED, pickle.dumps(blame(described(error)))
    while notes.sockets:
        notes.sockets.pop().close()
    notes.send(answer, kind=kind)
    _rank_for_the_kernel(is_urgent=False)
    if is_seat:  # a few objects in a cycle can hold a whole index, and the collector counts only objects
        gc.collect()
