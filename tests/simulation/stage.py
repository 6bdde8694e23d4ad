"""Scripted races on the simulator: one lane on a replay clock, crewed by a, b and c, with outsiders to act as owner."""

import asyncio

from shoal.records.parse import parse
from shoal.windows.retuning import NewTiming, retuned
from shoal.windows.save.owner import Save
from shoal.windows.seal.sealer import Settle
from shoal.windows.settings import Settings, Window
from tests.simulation.clients import Clients
from tests.simulation.convergence import converge
from tests.simulation.disk import Platter
from tests.simulation.weather import Storm, in_force
from tests.simulation.world import EPOCH, World

WINDOW_S = 10
WINDOW = Window(0, EPOCH // WINDOW_S)


def perform(script, nodes=4, **fields):
    """Runs `script(stage)`, then heals the cluster and demands that it converges."""

    async def play(world):
        stage = Stage(world)
        await asyncio.sleep(35)  # past every allowance for starting up
        await stage.on(stage.a, lambda node: node.calendar.open([WINDOW.slot]))
        await asyncio.sleep(1)
        await script(stage)
        await converge(world)

    usual = {"lanes": 1, "window_s": WINDOW_S, "every_s": WINDOW_S, "horizon_s": WINDOW_S}
    World(0, Settings(grace_s=0, clock=float(EPOCH), **usual | fields), nodes).run(play)


class Stage:
    def __init__(self, world):
        self.world, self.history, self.clients = world, world.promises.history, Clients(world)
        self.a, self.b, self.c, self.outsider, *_ = *world.machines.values(), None

    async def on(self, machine, work):
        return await self.world.ask(machine.node, lambda: work(machine.node))

    def record(self, alias=False):
        return parse(self.clients.line(EPOCH + 1.0, alias)).records[0]

    async def save(self, record):
        """Whether the outsider, as owner, acknowledges it."""
        call = Save({WINDOW: record})
        return await self.on(self.outsider, lambda node: node.answer(call)) == {}

    async def save_without(self, machine, record):
        with self.lost(machine, "Append"):
            assert await self.save(record)
            await asyncio.sleep(0.1)

    async def close(self, slots=1, through=None):
        await self.clients.move_clock((through or self.a).node, float(EPOCH + slots * WINDOW_S))

    async def seal(self, machine):
        return await self.on(machine, lambda node: node.answer(Settle(WINDOW)))

    async def restart(self, machine, wiped=False):
        self.blame(machine, spoiled=wiped)
        self.world.stop(machine)
        machine.platter = Platter() if wiped else machine.platter
        self.world.start(machine)
        await asyncio.sleep(0.5)

    async def change_roster(self, change):
        await self.on(self.outsider, lambda node: node.calendar.update_roster(change))

    async def retune(self, **asked):
        self.history.timetable.asked.add(tuple(asked.items()))
        await self.on(self.outsider, lambda node: node.calendar.update(lambda page: retuned(page, NewTiming(**asked))))

    def blame(self, *machines, spoiled=False):
        self.world.promises.faulty.update(machine.name for machine in machines)
        self.world.promises.spoiled.update(machine.name for machine in machines if spoiled)

    def lost(self, machine, *calls):
        return in_force(self.world.weather.requests, Storm(machine, calls, loss=1.0))

    def delayed(self, machine, call, delay_s):
        return in_force(self.world.weather.requests, Storm(machine, (call,), longest_s=delay_s, shortest_s=delay_s))

    def cut_off(self, machine):
        self.blame(machine)
        return in_force(self.world.weather.cuts, {(machine, other) for other in self.world.machines.values()})

    def without_ledger(self, machine=None):
        return in_force(self.world.weather.ledger, Storm(machine, loss=1.0))
