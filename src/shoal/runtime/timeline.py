"""Where a job's time goes on one node. It adds no round, since each node keeps its own, for `benchmarks.trial` to read.

If SHOAL_TIMELINE names a file, the node and its children append a line of JSON to it for each `Mark` and `Span`.
It is off by default because nothing trims that file. See journal/where-the-time-goes.md.
"""

import contextlib
import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from typing import Literal, TypeVar

import msgspec

T = TypeVar("T")

VARIABLE = "SHOAL_TIMELINE"
SHORTEST_WAIT_S = 0.001  # a payload that is taken sooner had come already
OUTSIDE_PHASES = "other"

Activity = Literal["computing", "sending", "waiting"]


class Mark(msgspec.Struct, tag="mark"):
    """A moment in a node's own process, such as when it had read its windows. `end` is that of the job's range."""

    kind: str
    end: int
    name: str
    at: float


class Instant(msgspec.Struct, array_like=True):
    """The wall clock, and the CPU seconds that the member had used by then."""

    at: float
    cpu_s: float


class Wait(msgspec.Struct, array_like=True):
    """For one `step`'s payloads from the members `sources`, which came together. The member's own node is negative."""

    sources: list[int]
    step: int
    ended: Instant


class Span(msgspec.Struct, tag="span"):
    """An unbroken stretch of one member's phase, by the wall clock. Its five durations add up to its length."""

    kind: str
    end: int
    job: str
    member: int
    phase: str
    began: float
    ended: float = 0.0
    computing_s: float = 0.0
    sending_s: float = 0.0  # CPU for encoding, decoding, and passing payloads to and from the node
    queued_s: float = 0.0  # ready to run while another process had the core. Only Linux tells this
    blocked_s: float = 0.0  # on the disk, stopped, or with the core taken by the machine's host
    waiting_s: float = 0.0  # asleep until a payload came
    waits: list[Wait] = []
    sent: dict[int, Instant] = {}  # each step's first payload


class Recorder:
    """One member's spans. `clocks` gives the wall time, and its thread's seconds on a core and in the queue for one."""

    def __init__(self, first: Span, clocks: Callable[[], tuple[float, float, float]], write: Callable[[Span], None]):
        self._clocks, self._write, self._last = clocks, write, clocks()
        self._activity: Activity = "computing"
        self.span, (first.began, self._cpu_before_s, _) = first, self._last

    def turn_to(self, activity: Activity) -> tuple[Activity, Instant]:
        """Returns the activity that this ends, and the time."""
        span, ended, before, self._last = self.span, self._activity, self._last, self._clocks()
        wall_s, cpu_s, queued_s = (now - then for now, then in zip(self._last, before, strict=True))
        span.queued_s += queued_s
        if ended == "computing":
            span.computing_s += cpu_s
        else:
            span.sending_s += cpu_s
        if ended == "waiting":
            span.waiting_s += wall_s - cpu_s - queued_s
        else:
            span.blocked_s += wall_s - cpu_s - queued_s
        self._activity, span.ended = activity, self._last[0]
        return ended, Instant(span.ended, self._last[1] - self._cpu_before_s)

    def begin(self, phase: str) -> str:
        """Returns the phase that this ends. Its span is written at once, since a job's end may kill its members."""
        old, (_, now) = self.span, self.turn_to(self._activity)
        self._write(old)
        self.span = Span(old.kind, old.end, old.job, old.member, phase, now.at)
        return old.phase

    @contextlib.contextmanager
    def phase(self, name: str) -> Iterator[None]:
        outer = self.begin(name)
        try:
            yield
        finally:
            self.begin(outer)

    @contextlib.contextmanager
    def sending(self, step: int | None) -> Iterator[None]:
        outer, now = self.turn_to("sending")
        if step is not None:
            self.span.sent.setdefault(step, now)
        try:
            yield
        finally:
            self.turn_to(outer)

    @contextlib.contextmanager
    def waiting(self, source: int, step: int) -> Iterator[None]:
        outer, began = self.turn_to("waiting")
        try:
            yield
        finally:
            waits, ended = self.span.waits, self.turn_to(outer)[1]
            if ended.at - began.at >= SHORTEST_WAIT_S:
                waits.append(Wait([source], step, ended))
            elif waits and waits[-1].step == step:
                waits[-1].sources.append(source)


class _Current(threading.local):
    recorder: Recorder | None = None


_current, _NOTHING = _Current(), contextlib.nullcontext()


def mark(kind: str, end: int, name: str) -> None:
    _append(Mark(kind, end, name, time.time()))


def recorded(kind: str, end: int, job: str, member: int, work: Callable[..., T], *given: object) -> T:
    """Runs a member's work in this thread. The functions below do nothing outside it."""
    if not os.environ.get(VARIABLE):
        return work(*given)
    with _thread_clocks() as clocks:
        _current.recorder = recorder = Recorder(Span(kind, end, job, member, OUTSIDE_PHASES, 0.0), clocks, _append)
        try:
            return work(*given)
        finally:
            recorder.begin(OUTSIDE_PHASES)
            _current.recorder = None


def phase(name: str) -> AbstractContextManager[None]:
    return _current.recorder.phase(name) if _current.recorder else _NOTHING


def sending(step: int | None = None) -> AbstractContextManager[None]:
    """Around encoding, decoding and sending. Give the step where a payload leaves."""
    return _current.recorder.sending(step) if _current.recorder else _NOTHING


def waiting(source: int, step: int) -> AbstractContextManager[None]:
    return _current.recorder.waiting(source, step) if _current.recorder else _NOTHING


@contextlib.contextmanager
def _thread_clocks() -> Iterator[Callable[[], tuple[float, float, float]]]:
    try:
        counts = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
    except OSError:
        counts = None

    def queued_s() -> float:
        return 0.0 if counts is None else int(os.pread(counts, 100, 0).split()[1]) / 1e9

    try:
        yield lambda: (time.time(), time.thread_time(), queued_s())
    finally:
        if counts is not None:
            os.close(counts)


def _append(entry: Mark | Span) -> None:
    """In one write, so that processes can share the file. A timeline is never a reason for a job to fail."""
    if path := os.environ.get(VARIABLE):
        with contextlib.suppress(OSError), open(path, "ab", buffering=0) as file:
            file.write(msgspec.json.encode(entry) + b"\n")
