"""A child's life: it runs the node's tasks one at a time, until the node hangs up."""

import contextlib
import gc
import logging
import os
import pickle
import resource
import socket
import threading
import time
from pathlib import Path

from shoal.runtime.errors import described, is_machine_trouble
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater
from shoal.runtime.processes.frames import HEADER, SECONDS, FrameKind, Task, header
from shoal.runtime.tasks import PASSING

MOST_OF_MEMORY = 0.75  # the rest is the node's
READ_BYTES = 1 << 16
LONG_WAIT_S = 0.1

log = logging.getLogger(__name__)


class TaskFailed(Exception):
    """The work itself raised an error, or its process died or came to a standstill. Slowness never gives this."""


class Notes:
    """The child's end of its socket. If the node has gone, the process ends. `sockets` came with its task."""

    def __init__(self, connection: socket.socket) -> None:
        self._reader, self._writer = connection.makefile("rb", READ_BYTES), connection.makefile("wb", READ_BYTES)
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

    def send(self, body: bytes, kind: FrameKind = FrameKind.NOTE) -> None:
        try:
            self._writer.writelines([header(kind, body), body])
            self._writer.flush()
        except ConnectionError:
            os._exit(0)

    def receive(self, kind: FrameKind = FrameKind.NOTE) -> bytes:
        """The next frame of this kind. Notes that came after their task had ended are passed over."""
        while True:
            began = time.monotonic()
            size, its_kind = HEADER.unpack(self._read(HEADER.size))
            self._rested_at += time.monotonic() - began
            body = self._read(size)
            if its_kind == kind:
                return body
            if its_kind == FrameKind.PING and kind == FrameKind.NOTE:
                self._tell_work()
            elif its_kind == FrameKind.STOP and kind == FrameKind.NOTE:
                raise RetryLater("its task was stopped")

    def _read(self, size: int) -> bytes:
        with contextlib.suppress(ConnectionError):
            if len(data := self._reader.read(size)) == size:
                return data
        os._exit(0)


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
        os.nice(task.niceness)
        _rank_for_the_kernel(is_urgent=not task.niceness)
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
