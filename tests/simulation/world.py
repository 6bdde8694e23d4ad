"""A whole cluster in one thread: machines, wires, a ledger, and a checker that watches them all."""

import asyncio
import contextlib
import gc
import logging
import traceback
import warnings
from collections import Counter
from random import Random
from unittest.mock import patch

from shoal.refresh.archive.series import Replaced
from shoal.refresh.work import scope
from shoal.runtime.tasks import PASSING
from shoal.windows.seal import folding, sealer, sealing
from tests.simulation.ledger import Database
from tests.simulation.loop import CURRENT, VirtualLoop, settle
from tests.simulation.node import Machine, Node
from tests.simulation.promises import Promises
from tests.simulation.weather import Weather

EPOCH = 1_767_225_600
FOLDED_SLOTS = 6, 2  # so that short runs fold, and merge manifests
NO_FOLDING = (1 << 40,)
LISTED_FOR_S = 10  # so that short runs reach the windows that a result lists only if it needs them


class Violation(AssertionError):
    pass


class World:
    """All chance comes from `random`, so a seed replays exactly. `story` is what happened, for people to read."""

    machine_kind, checker_kind = Machine, Promises

    def __init__(self, seed, settings, nodes, analysis_s=0.1, zones=0, folded_slots=FOLDED_SLOTS):
        self.folded_slots = folded_slots
        self.random, self.settings, self.analysis_s = Random(seed), settings, analysis_s
        self.loop, self.book, self.weather = VirtualLoop(self._loop_error), Database(), Weather(self.random)
        self.promises = self.checker_kind(self)
        self.book.observers += [self.promises.ledger_changed, lambda key, _: self._happened(key.partition("/")[0])]
        self.machines, self.story, self.violation = {}, [], None
        self.is_retuned = self.has_upheavals = False
        self.answers = Counter()  # by the call's name
        self.abandoned, self._lives, self._waiting = set(), [], {}
        self.founders = [self.new_machine(f"n{n}", f"z{n % zones}" if zones else "").member for n in range(nodes)]

    def run(self, script):
        """Runs `script(world)` on a started cluster, and raises the first Violation."""

        async def main():
            self._note_uptime()
            for machine in self.machines.values():
                self.start(machine)
            while len(self.ready()) < len(self.founders):
                await asyncio.sleep(0.1)
            return await script(self)

        with warnings.catch_warnings(), contextlib.ExitStack() as stack:
            for each in self.patches():
                stack.enter_context(each)
            warnings.filterwarnings("ignore", "coroutine .* was never awaited")  # what killed processes leave
            logging.getLogger("shoal").addHandler(storyteller := _Storyteller(self))
            gc.disable()  # finalizers must not run at moments that the seed does not choose
            try:
                task = self.loop.outside.start(main())
                self.loop.run(task.done)
                violation = self.violation
                self._demolish()
            finally:
                logging.getLogger("shoal").removeHandler(storyteller)
                gc.enable()
                gc.collect(0)
        if violation:
            raise violation
        return task.result()

    def patches(self):
        return [
            patch.object(scope, "LISTED_FOR_S", LISTED_FOR_S),
            patch.object(sealer, "AHEAD_BYTES", 200),  # so that a few records are worth working ahead on
            patch.object(folding, "FOLDED_SLOTS", self.folded_slots),
            patch.multiple(sealing, LEAST_STORED_AHEAD_BYTES=1, STORED_BYTES_A_SECOND=20),
        ]

    def _note_uptime(self):
        """The cluster is surely up while at most one machine has any fault, and two have none."""
        weather, machines = self.weather, list(self.machines.values())
        storms = (*weather.requests, *weather.replies, *weather.ledger)
        troubled = {storm.machine for storm in storms} | {
            each for each in machines if each.skew_s or not (each.node and each.node.handlers) or each.node.paused
        }
        roster = self.promises.history.roster
        sound = [each for each in (self.listed() if roster else ()) if each not in troubled]
        cuts = weather.cuts + weather.firewalls
        if cut := [pair for pairs in cuts for pair in pairs]:
            sound = [each for each in sound if not all(each in pair for pair in cut)] if len(cuts) == 1 else []
        is_up = None not in troubled and len(sound) >= max(2, len(roster.members) - 1 if roster else 0)
        if is_up and not any(source in sound and target in sound for source, target in cut):
            self.promises.history.up_at.append(self.wall())
        self.loop.after(1.0, self._note_uptime)

    def _demolish(self):
        processes, self.story = [*self._lives, self.loop.outside], list(self.story)
        for process in processes:
            process.kill()
        while self.loop.ready:
            self.loop.halted = False
            self.loop.run(lambda: not self.loop.ready)

    def tell(self, event):
        self.story.append(f"{self.loop.now:8.3f} {event}")

    def fail(self, promise, detail):
        if self.violation is None:
            self.tell(f"VIOLATION {promise}: {detail}")
            self.violation, self.loop.halted = Violation(f"{promise}: {detail}"), True

    def crashed(self, error):
        self.fail("a task crashed", "".join(traceback.format_exception(error)))

    def _loop_error(self, context):
        if (error := context.get("exception")) and not isinstance(error, (*PASSING, Replaced)):
            self.crashed(error)

    async def poison(self, node, labels):
        """A script replaces this, to make the analysis of some messages fail."""

    def wall(self):
        return EPOCH + self.loop.now

    def new_machine(self, name, zone=""):
        machine = self.machine_kind(name, f"{name}@{len(self.machines)}", zone)
        self.machines[machine.member.url] = machine
        return machine

    def new_node(self, machine):
        return Node(self, machine)

    def start(self, machine):
        if machine.node is None:
            machine.node = self.new_node(machine)
            self._lives.append(machine.node)

    def stop(self, machine):
        """As a power cut does."""
        if machine.node:
            machine.node.kill()
            machine.node = None

    def ready(self):
        return [machine.node for machine in self.machines.values() if machine.node and machine.node.handlers]

    def listed(self):
        return [self.machines[member.url] for member in self.promises.history.roster.members]

    async def ask(self, node, work, patience_s=30.0):
        """Runs `work()` in a node, as a client's request does. Returns its answer or error; None if there is none."""
        task = node.start(self._outcome(work))
        await asyncio.wait([task], timeout=patience_s)
        if task.done() and not task.cancelled():
            return task.result()
        task.cancel()
        return None

    async def _outcome(self, work):
        try:
            return await work()
        except PASSING:
            return None
        except Exception as error:
            return self.crashed(error)

    def joined(self, node):
        self.tell(f"{node.machine} is ready")
        self.promises.node_started(node)

    def answered(self, node, call, reply):
        self.promises.call_answered(call, reply)
        self.answers[type(call).__name__] += 1
        self._happened((type(call).__name__, node.machine))

    async def moment(self, event, patience_s):
        """Waits for a write to a kind of ledger key, or for a (call's name, machine) to be answered."""
        self._waiting.setdefault(event, []).append(happened := self.loop.create_future())
        await asyncio.wait([happened], timeout=patience_s)

    def _happened(self, event):
        for waiter in self._waiting.pop(event, ()):
            settle(waiter, None)


class _Storyteller(logging.Handler):
    def __init__(self, world):
        super().__init__()
        self._world = world

    def emit(self, record):
        if isinstance(node := CURRENT.get(), Node):
            self._world.tell(f"    {node.machine}: {record.getMessage()}")
