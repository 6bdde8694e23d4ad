"""The node's side of its children: it gives each one task at a time, and keeps a few idle, with their memory warm."""

import asyncio
import contextlib
import math
import os
import pickle
import signal
import socket
import sys
import time
import weakref
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar, cast

import psutil

from shoal.runtime import cgroups
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater
from shoal.runtime.processes import usage
from shoal.runtime.processes.child import Notes, TaskFailed
from shoal.runtime.processes.forker import NUMBER, Forker
from shoal.runtime.processes.frames import SECONDS, FrameKind, Task, header, whole_frames
from shoal.runtime.processes.pulse import Pulse
from shoal.runtime.tasks import Once, spawn

T = TypeVar("T")

KERNEL_COUNTS = cgroups.memory_events() or Path("/proc/vmstat")
SAMPLE_EVERY_S = 0.5
TURN_S = 0.05  # longer than the wait for a contested core, and far shorter than any peer's patience
MOST_SPARES, MOST_SPARE_BYTES = 3, 96 << 20  # over half of that is still shared with the forker
LONGEST_STOP_S = 10.0
REMADE_BYTES_A_SECOND = 500 << 20  # of what a resident holds, at best. Its next task waits only so long for it to stop
MEMORY_FOR_A_SPARE = 256 << 20  # beyond twice that, which a node needs for its work


class Correspondent(NamedTuple):
    """`connect` is given the way to send notes to a task, once that has been sent. `hear` is given the task's notes.

    The task gets copies of the `sockets`, of which there may be 253. `on_begun` is given the id of its process, and
    `on_pause` a switch that makes it stand still. `on_clock` is given a way to ask how long the task has been at work,
    as opposed to waiting for notes.
    """

    connect: Callable[[Callable[[bytes], None]], None]
    hear: Callable[[bytes], None]
    sockets: Sequence[socket.socket] = ()
    on_pause: Callable[[Callable[[bool], None]], None] = lambda _: None
    on_begun: Callable[[int | None], None] = lambda _: None
    on_clock: Callable[[Callable[[], float]], None] = lambda _: None


class _TaskClock:
    """A task says how long it has worked when it is pinged while it waits. Until it does, it is taken to be at work."""

    def __init__(self, ping: Callable[[], None]) -> None:
        self._ping: Callable[[], None] | None = ping
        self._told_s, self._pinged_at = 0.0, math.inf

    def worked_s(self) -> float:
        if self._ping and self._pinged_at == math.inf:
            self._pinged_at = time.monotonic()
            self._ping()
        return self._told_s + max(time.monotonic() - self._pinged_at, 0.0)

    def hear(self, worked_s: float) -> None:
        self._told_s, self._pinged_at = worked_s, math.inf

    def stop(self) -> None:
        self._ping = None
        self.hear(self.worked_s())


class _Child(asyncio.Protocol):
    def __init__(self, tether: socket.socket, hatch: socket.socket) -> None:
        self._tether, self._hatch, self._unread = tether, hatch, bytearray()
        self._answer: asyncio.Future[tuple[int, bytes] | None] | None = None
        self._correspondent: Correspondent | None = None
        self._transport: asyncio.Transport | None = None
        self.pid: int | None = None
        self._process: psutil.Process | None = None
        self._pulse, self._has_begun, self._clock = Pulse(), False, _TaskClock(lambda: None)
        self._memory_kills, self._counted_at = 0, -math.inf
        self.is_paused = False
        tether.setblocking(False)

    async def connect(self, connection: socket.socket) -> None:
        await asyncio.get_running_loop().create_unix_connection(lambda: self, sock=connection)
        self.pid = await self._word_from_forker()
        with contextlib.suppress(psutil.Error):
            self._process = psutil.Process(self.pid) if self.pid else None

    async def _word_from_forker(self) -> int | None:
        """None if the forker has died."""
        word = await asyncio.get_running_loop().sock_recv(self._tether, NUMBER.size)
        return NUMBER.unpack(word)[0] if word else None

    @property
    def is_alive(self) -> bool:
        return self._transport is not None and not self._transport.is_closing()

    async def run(self, task: Task, correspondent: Correspondent | None) -> object:
        loop = asyncio.get_running_loop()
        if loop.time() > self._counted_at + SAMPLE_EVERY_S:  # reading it costs as much as a small task
            self._memory_kills, self._counted_at = _memory_kills(), loop.time()
        self._answer, self._correspondent = loop.create_future(), correspondent
        self._pulse, self._has_begun = Pulse(), False
        self._clock = _TaskClock(partial(self._send, FrameKind.PING, b""))
        if correspondent and correspondent.sockets:
            with contextlib.suppress(ConnectionError):  # the child has ended, which its connection will show
                socket.send_fds(self._hatch, [b"+"], [each.fileno() for each in correspondent.sockets])
        self._send(FrameKind.TASK, pickle.dumps(task, 5))
        if correspondent:
            correspondent.on_begun(self.pid)
            correspondent.on_pause(partial(self._pause, correspondent))
            correspondent.on_clock(self._clock.worked_s)
            correspondent.connect(lambda note: self._tell(note, correspondent))
        try:
            answer = await asyncio.shield(self._answer) if self.is_alive else None
        finally:
            self._clock.stop()
            self._pause(correspondent, False)
        self._correspondent = None
        if answer is None:
            raise _why_ended(await self._word_from_forker(), _memory_kills() > self._memory_kills)
        value = pickle.loads(answer[1])
        if answer[0] == FrameKind.RAISED:
            raise value
        return value

    async def stop(self) -> None:
        """Has its task end at the next note. It is killed if that takes long, or if this wait is cancelled."""
        self._correspondent, has_ended = None, False
        self._send(FrameKind.STOP, b"")
        try:
            if self._answer:
                await asyncio.wait([self._answer], timeout=LONGEST_STOP_S)
                has_ended = self._answer.done() and not self._answer.exception()
        finally:
            if not has_ended:
                self.kill()

    @property
    def awaits_forker(self) -> bool:
        """For its id, or for why it has ended."""
        return self.pid is None or not self.is_alive

    def hangs(self, forker_pid: int | None) -> bool:
        """Whether it does, or the forker that it awaits. It must be asked at each sample while the child is busy."""
        if self._correspondent:
            self._clock.worked_s()  # which pings it
        return self._pulse.has_stopped(forker_pid if self.awaits_forker else self.pid, SAMPLE_EVERY_S)

    def _pause(self, asker: Correspondent | None, is_on: bool) -> None:
        """A low priority still takes a quarter of a contested core, and the core's caches and its twin."""
        if self._process and asker is self._correspondent and is_on != self.is_paused:
            self.is_paused = is_on
            with contextlib.suppress(psutil.Error):
                self._process.send_signal(signal.SIGSTOP if is_on else signal.SIGCONT)

    def give_up(self) -> None:
        """The task may be to blame only if it has begun, and neither a debugger nor the disk holds the process."""
        blame: type[Exception] = RetryLater
        with contextlib.suppress(psutil.Error):
            if self._has_begun and self._process and self._process.status() == psutil.STATUS_SLEEPING:
                blame = TaskFailed
        if self._answer and not self._answer.done():
            self._answer.set_exception(blame("its process hung"))

    def kill(self) -> None:
        """The forker would do it too, but may hang or be gone."""
        if self._process:
            with contextlib.suppress(psutil.Error):
                self._process.kill()
        self._tether.close()
        self._hatch.close()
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
        self._unread += data
        self._pulse.note_life()
        for kind, body in whole_frames(self._unread):
            if kind == FrameKind.BEGUN:
                self._has_begun = True
            elif kind == FrameKind.PING:
                self._clock.hear(*SECONDS.unpack(body))
            elif kind != FrameKind.NOTE:
                self._finish((kind, body))
            elif self._correspondent:
                self._correspondent.hear(body)

    def _finish(self, answer: tuple[int, bytes] | None) -> None:
        if self._answer and not self._answer.done():
            self._answer.set_result(answer)


def _memory_kills() -> int:
    """How many processes the kernel has ended for want of memory, in this node's group if it has one."""
    counts = dict(line.split() for line in KERNEL_COUNTS.read_text().splitlines()) if KERNEL_COUNTS.exists() else {}
    return int(counts.get("oom_kill", 0))


def _why_ended(status: int | None, was_short_of_memory: bool) -> Exception:
    """A process that somebody else has killed, alone or with its node, says nothing about its task."""
    if status is None or (status == -signal.SIGKILL and not was_short_of_memory):
        return RetryLater("its process was killed")
    if status == -signal.SIGKILL:
        return TaskFailed("its process ran out of memory")
    return TaskFailed(f"its process crashed ({signal.strsignal(-status) if status < 0 else 'it exited'})")


class Resident:
    """A child that is kept for one line of tasks, with what they leave in its memory. If it ends, another begins."""

    def __init__(self) -> None:
        self.child: _Child | None = None  # while it has no task
        self._stopping: asyncio.Task[None] | None = None
        self._is_dismissed = False

    @property
    def nbytes(self) -> int:
        return usage.private_bytes(self.child.pid) if self.child else 0

    def dismiss(self) -> None:
        """If it has a task, it ends with that."""
        self._is_dismissed = True
        if self.child:
            self.child.kill()

    def keep(self, child: _Child, must_stop: bool) -> None:
        self.child, self._stopping = child, spawn(child.stop()) if must_stop else None
        if self._is_dismissed:
            child.kill()

    async def take(self) -> _Child | None:
        """None if it has ended, or is too slow to stop its last task."""
        if self._stopping and not self._stopping.done():
            await asyncio.wait([self._stopping], timeout=self.nbytes / REMADE_BYTES_A_SECOND)
        child, self.child = self.child, None
        if child and not (child.is_alive and (self._stopping is None or self._stopping.done())):
            child.kill()
            return None
        return child


class Pool:
    """A task that is cancelled has its process killed, so it stops at once, even in an endless loop.

    Only a resident is given time to stop by itself.
    """

    def __init__(self, forker: Forker, cores: Callable[[], int]) -> None:
        self._forker, self._cores = forker, cores
        self._takes_turns, self._switch_interval_s = False, sys.getswitchinterval()
        self._idle: list[_Child] = []
        self._busy: set[_Child] = set()
        self._residents = weakref.WeakSet[Resident]()
        self._sampling, self._peak_bytes = Once[None, None](), 0

    async def run(self, work: Callable[[], T], niceness: int = 0) -> T:
        """`work` and its value must pickle. Raises TaskFailed, or the passing error that `work` raised."""
        return cast(T, await self._run(Task(work, False, niceness), None))

    async def converse(
        self,
        work: Callable[[Notes], T],
        correspondent: Correspondent,
        niceness: int = 0,
        resident: Resident | None = None,
    ) -> T:
        """The same, for work that sends and receives notes."""
        return cast(T, await self._run(Task(work, True, niceness, len(correspondent.sockets)), correspondent, resident))

    @property
    def cpu_s(self) -> float:
        """The node's and all its children's, past and present."""
        return usage.cpu_s(self._pids())

    @property
    def peak_bytes(self) -> int:
        """The same for memory. It is sampled twice a second during tasks, and whenever it is asked for."""
        return max(self.sample_memory(), self._peak_bytes, usage.own_peak_bytes())

    def idle_bytes(self) -> int:
        return sum(usage.private_bytes(child.pid) for child in self._idle)

    def new_child_bytes(self) -> int:
        """What a child seems to hold before it has done anything, though it shares all of that."""
        return usage.private_bytes(self._forker.pid) if self._forker.pid else 0

    def end_idle(self) -> None:
        while self._idle:
            self._idle.pop().kill()

    def take_turns(self, is_on: bool) -> None:
        """While it is on, no thread of the node or its children takes a core from another just because it has woken.

        Each then has more to do in its turn, and less of a contested core is lost in switching. Only Linux has this.
        A policy that the operator has set, such as SCHED_IDLE, stays.
        On a single core, threads also leave each other the GIL for longer: whoever is made to give it up loses the core
        too. On several, the loop would instead wait that long after each system call.
        """
        if sys.platform == "linux" and is_on != self._takes_turns:
            self._takes_turns, policy = is_on, os.SCHED_BATCH if is_on else os.SCHED_OTHER
            sys.setswitchinterval(TURN_S if is_on and len(os.sched_getaffinity(0)) == 1 else self._switch_interval_s)
            for pid in (os.getpid(), *self._pids()):
                with contextlib.suppress(psutil.Error, OSError):
                    for thread in psutil.Process(pid).threads():
                        with contextlib.suppress(ProcessLookupError):
                            if os.sched_getscheduler(thread.id) in (os.SCHED_OTHER, os.SCHED_BATCH):
                                os.sched_setscheduler(thread.id, policy, os.sched_param(0))

    def _pids(self) -> list[int]:
        kept = (each.child for each in self._residents if each.child and each.child.is_alive)
        return [pid for pid in (self._forker.pid, *(child.pid for child in (*self._idle, *self._busy, *kept))) if pid]

    def sample_memory(self) -> int:
        """The bytes that the node and its children hold now."""
        children = (pid for pid in self._pids() if pid != self._forker.pid)
        self._peak_bytes = max(self._peak_bytes, nbytes := usage.memory_bytes(children))
        return nbytes

    async def _sample_while_busy(self) -> None:
        """A process that was stopped without its node is woken. The node still answers, so nobody would take over."""
        while self._busy:
            await asyncio.sleep(SAMPLE_EVERY_S)
            self.sample_memory()
            for pid in set(self._pids()).difference(child.pid for child in self._busy if child.is_paused):
                if usage.is_stopped(pid):
                    with contextlib.suppress(psutil.Error):
                        psutil.Process(pid).resume()
            for child in [child for child in self._busy if not child.is_paused and child.hangs(self._forker.pid)]:
                self._end_hung(child)

    def _end_hung(self, child: _Child) -> None:
        """The idle children may hang too, and each would hold up another task."""
        self.end_idle()
        if child.awaits_forker:
            self._forker.kill()
        else:
            child.give_up()

    async def _run(self, task: Task, correspondent: Correspondent | None, resident: Resident | None = None) -> object:
        kept = await resident.take() if resident else None
        child, connection = (kept, None) if kept else self._take()
        self._busy.add(child)
        self._sampling.start(None, self._sample_while_busy)
        try:
            if connection:
                await child.connect(connection)
            value = await child.run(task, correspondent)
        except BaseException as error:
            if resident and isinstance(error, asyncio.CancelledError) and child.pid:
                self._keep(resident, child, must_stop=True)
            else:
                child.kill()
            raise
        finally:
            self._busy.remove(child)
        if resident:
            self._keep(resident, child, must_stop=False)
        else:
            self._idle.append(child)
            self._end_spares()
        return value

    def _keep(self, resident: Resident, child: _Child, must_stop: bool) -> None:
        self._residents.add(resident)
        resident.keep(child, must_stop)

    def _end_spares(self) -> None:
        """A new child is slow at first, so a few more are kept than there are cores, if they hold little."""
        spares, most = self._idle[: -self._cores()], min(MOST_SPARES, memory_limit() // MEMORY_FOR_A_SPARE - 2)
        for place, child in enumerate(reversed(spares)):
            if place >= most or usage.private_bytes(child.pid) > MOST_SPARE_BYTES:
                self._idle.remove(child)
                child.kill()

    def _take(self) -> tuple[_Child, socket.socket | None]:
        """A new child comes with the socket that it is yet to be connected by."""
        while self._idle:
            if (child := self._idle.pop()).is_alive:
                return child, None
            child.kill()
        connection, tether, hatch = self._forker.fork()
        return _Child(tether, hatch), connection
