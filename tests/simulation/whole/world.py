"""A cluster of whole nodes. Nothing that it does depends on the machine's clocks, memory, cores or chance."""

import asyncio
import contextlib
import itertools
import logging
import os
import pathlib
import secrets
import tempfile
import time
from collections import Counter
from random import Random
from typing import NamedTuple
from unittest.mock import patch

import msgspec

from shoal.casework.verdicts import log as decision_log
from shoal.collectives import star
from shoal.reading import steps
from shoal.refresh.long import room
from shoal.refresh.work import region, seat
from shoal.runtime import memory
from shoal.runtime.tasks import PASSING
from shoal.windows.seal import folding
from shoal.windows.seal.sources import Source
from tests.simulation import world
from tests.simulation.loop import CURRENT
from tests.simulation.whole import pool
from tests.simulation.whole.checker import Checker
from tests.simulation.whole.node import SECRET, Machine, Node

FREE_BYTES = 2 << 30


class Answer(NamedTuple):
    status: int
    body: bytes

    def json(self):
        return msgspec.json.decode(self.body)


class _Task(asyncio.Task):
    """A set of these has the same order in every run."""

    def __init__(self, coro, *, loop, **options):
        self._number = next(loop.task_numbers)
        super().__init__(coro, loop=loop, **options)

    def __hash__(self):
        return self._number


class World(world.World):
    """In a team of more than `reducers` seats, only some add up the sums. `done` counts what the run has covered."""

    machine_kind, checker_kind = Machine, Checker

    def __init__(self, seed, settings, nodes, reducers):
        self.done, self.last_to_step = Counter(), None
        self.seed, self._reducers, self._folders = seed, reducers, {}
        super().__init__(seed, settings, nodes)
        self.loop.task_numbers = itertools.count()
        self.loop.step_s = 1e-7  # or a wait for what rounding has left of a time would never end

    def run(self, script):
        log = logging.getLogger("shoal")
        log.addHandler(alarm := _Alarm(self))
        log.setLevel(logging.INFO)
        try:
            with tempfile.TemporaryDirectory(prefix="shoal-simulation-") as folder:
                self.folder = pathlib.Path(folder)
                return super().run(script)
        finally:
            log.removeHandler(alarm)
            log.setLevel(logging.NOTSET)

    def patches(self):
        """Whatever a node takes from its machine without being given it."""
        chance, glob, ticks = Random(f"secrets {self.seed}"), pathlib.Path.glob, itertools.count()

        def running(*_):
            return self.loop.now

        return [
            patch.multiple(time, time=self.wall, time_ns=lambda: int(1e9 * self.wall()) + next(ticks)),
            patch.multiple(time, monotonic=running, perf_counter=running, clock_gettime=running),
            patch.multiple(secrets, token_bytes=lambda count=32: chance.randbytes(count or 32)),
            patch.object(steps, "thread_time", float),
            patch.object(secrets, "randbits", chance.getrandbits),
            patch.object(pathlib.Path, "glob", lambda path, pattern: iter(sorted(glob(path, pattern)))),
            patch.object(os, "fsync", lambda _: None),
            patch.object(memory, "free_bytes", lambda *_: FREE_BYTES),
            patch.object(region, "own_cores", lambda *_: 1),
            patch.multiple(seat, resident_memo=pool.resident_memo, cool_down=lambda: None),
            patch.object(room, "claim_memory", lambda nbytes: nbytes),
            patch.object(folding, "FOLDED_SLOTS", self.folded_slots),
            patch.object(decision_log, "MOST_TAIL_WRITES", 5),  # so that short runs fold the log
            patch.object(asyncio, "Task", _Task),
            patch.object(Source, "__hash__", lambda it: hash((it.slot, it.first, it.objects))),  # None's is an address
            patch.object(star, "FEWEST_REDUCERS", self._reducers),
        ]

    def new_node(self, machine):
        return Node(self, machine)

    def folder_of(self, platter):
        """The real folder for a disk's small files."""
        if platter not in self._folders:
            self._folders[platter] = self.folder / f"disk-{len(self._folders)}"
            self._folders[platter].mkdir()
        return self._folders[platter]

    def ready(self):
        return [node for node in super().ready() if node.parts]

    def tell(self, event):
        super().tell(event)
        self.done["mates called in"] += " is called in for " in event
        self.done["refreshes taken over"] += " takes the refresh over " in event

    def stepped(self, machine):
        self.last_to_step = machine
        self.done["steps of seats"] += 1
        self._happened("step")

    async def call(self, method, path, body=b"", key=None, patience_s=30.0):
        """Through the HTTP interface of any node. None if it is not known what has become of the call."""
        await asyncio.sleep(self.random.uniform(0.001, 0.02))
        node = self.random.choice(list(self.machines.values())).node
        if not (node and node.server):
            return None
        body = body if isinstance(body, bytes) else msgspec.json.encode(body)
        head = f"{method} /v1/{path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {SECRET}\r\nConnection: close\r\n"
        head += f"Content-Length: {len(body)}\r\n" + (f"Idempotency-Key: {key}\r\n" if key else "")
        erased = list(self.promises.erased)
        answered = await self.ask(node, lambda: node.serve(f"{head}\r\n".encode() + body), patience_s)
        if not answered or (answer := Answer(*answered)).status == 503:
            return None
        self.promises.answered(f"{method} {path} on {node.name}", answer, erased)
        return answer

    async def insist(self, *call, **options):
        """Until there is an answer."""
        while not (answer := await self.call(*call, **options)):
            await asyncio.sleep(0.5)
        return answer


class _Alarm(logging.Handler):
    """A node outlives an error in a duty or a call, and only logs it. Here none is excused."""

    def __init__(self, world):
        super().__init__()
        self._world = world

    def emit(self, record):
        with contextlib.suppress(AttributeError, TypeError):
            if CURRENT.get().alive and not isinstance(error := record.exc_info[1], PASSING):
                self._world.crashed(error)
