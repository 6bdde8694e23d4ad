"""Wraps a node's insides to record what the timeline cannot. It takes about 1% of a core, and changes no behaviour.

Each line of the file that TRIAL_PROBE names is a list, which begins with its kind. Durations are in milliseconds.

- `task`, from a child: its name, niceness, beginning, duration and CPU.
- `steps`, from a member: its job's kind and end, its number, and for each step its name, the payloads and bytes sent,
  the payloads and bytes taken, and the CPU until the next.
- `slow`: when a step of the event loop or a collection ended, its duration and CPU, its task, and where it stopped.
- `stall`: when a late timer ran, how late, and how long the loop's thread had a core and was queued for one meanwhile.
- `tasks`: the time, and the steps and CPU of each kind of task or thread since the last such line.
- `posted`: job, member, step, when the node had the member's payloads, and how much later its loop had written them.
- `delivered`: job, member, step, the time, the last payload's source and replica, and how long the kernel had had it.
"""

import asyncio
import concurrent.futures.thread
import contextlib
import functools
import gc
import os
import socket
import struct
import sys
import time
from collections import defaultdict
from collections.abc import Coroutine
from pathlib import Path

import msgspec

SLOW_S, BEAT_S, LATE_S, WRITE_EVERY_S = 0.05, 0.05, 0.05, 5
LAST_DATA_RECEIVED = struct.Struct("52xI")  # in Linux's tcp_info
lines, steps, spent, reading = [], [], defaultdict(lambda: [0, 0.0]), [None]


def ms(seconds):
    return round(1000 * seconds)


def now():
    return round(time.time(), 3)


def write(*entries):
    with open(os.environ["TRIAL_PROBE"], "ab", buffering=0) as file:
        file.write(msgspec.json.Encoder().encode_lines(entries))


def around(owner, name):
    """The decorated function takes the method's place, and is given the method first."""

    def replace(wrapper):
        if method := getattr(owner, name, None):
            setattr(owner, name, lambda *given, **named: wrapper(method, *given, **named))

    return replace


def name_of(work):
    while isinstance(work, functools.partial):
        inner = [each for each in work.args if isinstance(each, functools.partial)]
        work = inner[0] if inner else work.args[0] if work.func.__name__ == "run" and work.args else work.func
    return getattr(work, "__qualname__", type(work).__name__)


class Named:
    """A child's task, which gives its process its name."""

    def __init__(self, work, niceness):
        self.work, self.niceness = work, niceness

    def __call__(self, *notes):
        is_seat = name_of(getattr(self.work, "func", None)) == "recorded"
        name = ("spare" if self.niceness >= 10 else self.work.args[0]) if is_seat else name_of(self.work)
        Path("/proc/self/comm").write_text(name)
        began, cpu_s = now(), time.process_time()
        steps.clear()
        try:
            return self.work(*notes)
        finally:
            entries = [["task", name, self.niceness, began, ms(time.time() - began), ms(time.process_time() - cpu_s)]]
            if name == "refresh":
                ends = [step[-1] for step in steps[1:]] + [time.thread_time()] * bool(steps)
                rows = [[*step[:-1], ms(end - step[-1])] for step, end in zip(steps, ends, strict=True)]
                entries.append(["steps", name, self.work.args[1], self.work.args[3], rows])
            write(*entries)


class Timed(Coroutine):
    def __init__(self, inner):
        self._inner, self._name = inner, getattr(inner, "__qualname__", "?")
        if self._name == "supervised":
            self._name = f"(duty) {inner.cr_frame.f_locals['name']}"

    def __getattr__(self, name):
        return getattr(self._inner, name)

    def __await__(self):
        return self._inner.__await__()

    def send(self, value):
        return self._step(self._inner.send, value)

    def throw(self, *error):
        return self._step(self._inner.throw, *error)

    def _step(self, step, *given):
        began, cpu_s = time.monotonic(), time.thread_time()
        try:
            return step(*given)
        finally:
            account(self._name, began, cpu_s, self._inner)


def account(name, began, cpu_s, inner=None, may_be_slow=True):
    total, cpu_s, took_s = spent[name], time.thread_time() - cpu_s, time.monotonic() - began
    total[0] += 1
    total[1] += cpu_s
    if took_s > SLOW_S and may_be_slow:
        places = []
        while frame := getattr(inner, "cr_frame", None):
            places.append(f"{frame.f_code.co_qualname}:{frame.f_lineno}")
            inner = inner.cr_await
        lines.append(["slow", now(), ms(took_s), ms(cpu_s), name, ">".join(places[:5])])


def watch_loop(loop):
    counts = os.open("/proc/thread-self/schedstat", os.O_RDONLY)

    def clocks():
        return time.monotonic(), time.thread_time(), int(os.pread(counts, 100, 0).split()[1]) / 1e9

    def beat(before):
        after = clocks()
        if (late_s := after[0] - before[0] - BEAT_S) > LATE_S:
            lines.append(["stall", now(), ms(late_s), ms(after[1] - before[1]), ms(after[2] - before[2])])
        loop.call_later(BEAT_S, beat, after)

    def flush():
        totals = {name: [count, ms(cpu_s)] for name, (count, cpu_s) in spent.copy().items() if ms(cpu_s) > 1}
        write(*lines, ["tasks", now(), totals | {"(loop)": [0, ms(time.thread_time())]}])
        lines.clear()
        spent.clear()
        loop.call_later(WRITE_EVERY_S - (time.time() - 2) % WRITE_EVERY_S + 0.01, flush)

    began = []

    def on_collection(phase, about):
        if phase == "start":
            began[:] = time.monotonic(), time.thread_time()
        else:
            account(f"(gc {about['generation']})", *began)

    gc.callbacks.append(on_collection)
    loop.set_task_factory(lambda loop, work, **given: asyncio.Task(Timed(work), loop=loop, **given))
    beat(clocks())
    flush()


def watch_members():
    from shoal.collectives.wire import Wire

    @around(Wire, "next_step")
    def _(method, wire):
        frame, inside, outside = sys._getframe(2), "", []
        while frame and len(outside) < 2:
            if "/collectives/" in (code := frame.f_code).co_filename and not outside:
                inside = code.co_name
            elif "/shoal/" in code.co_filename:
                outside.append(f"{Path(code.co_filename).stem}.{code.co_name}")
            frame = frame.f_back
        steps.append(["<".join([inside, *outside]), 0, 0, 0, 0, time.thread_time()])
        return method(wire)

    @around(Wire, "send")
    def _(method, wire, target, payload, *rest, **named):
        steps[-1][1] += 1
        steps[-1][2] += len(payload)
        return method(wire, target, payload, *rest, **named)

    @around(Wire, "_take")
    def _(method, *given):
        payload = method(*given)
        steps[-1][3] += 1
        steps[-1][4] += len(payload)
        return payload


def held_by_kernel_ms():
    """Of the read that is being handled. It is too low if more has come since, and -1 outside a read."""
    with contextlib.suppress(OSError, AttributeError, ValueError):
        info = reading[0]._transport.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 56)
        return LAST_DATA_RECEIVED.unpack(info)[0]
    return -1


def watch_mail():
    from shoal.node.rpc.channel import Channel
    from shoal.refresh.work import mail

    @around(Channel, "data_received")
    def _(method, channel, data):
        reading[0], began, cpu_s = channel, time.monotonic(), time.thread_time()
        try:
            return method(channel, data)
        finally:
            reading[0] = None
            account("(reading links)", began, cpu_s)

    @around(mail.Box, "hear")
    def _(method, box, note):
        at, began, cpu_s, loop = now(), time.monotonic(), time.thread_time(), asyncio.get_running_loop()
        method(box, note)
        account("(hearing members)", began, cpu_s)
        if box._mailbox:
            line = ["posted", box._mailbox._job[-6:], box.member, box.step, at]
            loop.call_soon(lambda: lines.append([*line, ms(time.time() - at)]))

    @around(mail._Office, "close")
    def _(method, office):
        write(*lines)  # this may not be the node's own process
        lines.clear()
        return method(office)

    @around(mail._Office, "deliver")
    def _(method, office, member, letters):
        last = letters[-1]
        lines.append(["delivered", last.job[-6:], member, last.step, now(), last.source, last.sender])
        lines[-1].append(held_by_kernel_ms())
        return method(office, member, letters)


def install():
    from shoal.cli.commands import node
    from shoal.runtime.processes.pool import Pool

    @around(node, "_serve")
    async def _(serve, *given):
        watch_loop(asyncio.get_running_loop())
        return await serve(*given)

    @around(Pool, "_run")
    def _(method, pool, task, *rest, **named):
        return method(pool, task._replace(work=Named(task.work, task.niceness)), *rest, **named)

    @around(concurrent.futures.thread._WorkItem, "run")
    def _(method, item):
        name, began, cpu_s = name_of(item.fn), time.monotonic(), time.thread_time()
        method(item)
        account(f"(thread) {name}", began, cpu_s, may_be_slow=False)

    watch_members()
    watch_mail()
