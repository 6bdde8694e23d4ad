"""Each fault is a coroutine that starts it, waits, and ends it.

Any number of nodes may fail at once, but only the victim's disk goes bad: two bad disks in a crew may lose data.
"""

import asyncio
import contextlib
import functools

from shoal.runtime.tasks import PASSING
from shoal.windows.placement import Roster
from shoal.windows.retuning import NewTiming, retuned
from shoal.windows.settings import CREW_SIZE, Member
from tests.simulation.disk import Platter
from tests.simulation.upheavals import UPHEAVALS
from tests.simulation.weather import Storm, in_force

CALLS = ("Append", "Fence", "Put", "Recall", "Settle", "Save", "Forward", "Get", "Holds", "Probe", "IsLeading", "Peek")
HOPS = ("Gather", "Spread")
MOST_SMALL = 9
LEDGER = "the ledger"


class Faults:
    """With `alone`, everything happens to the victim. Each round uses only some kinds, so that they run deep."""

    def __init__(self, world, alone, only_restarts=False):
        self._world, self._random, self._weather, self._promises = world, world.random, world.weather, world.promises
        self._alone, self._victim = alone, self._random.choice(world.listed()).name
        self._backups = [Platter()]
        is_large = len(world.founders) > MOST_SMALL
        self._most_machines = len(world.founders) + 4 if is_large else MOST_SMALL
        self._key_calls = CALLS[:3] + HOPS * 2 * is_large
        self._calls = CALLS + (*HOPS, "CanRead", "CanFetch") * is_large
        kinds = [self.crash, self.pause, self.partition, self.storm, self.starve, self.cut_ledger, self.lag_watch]
        kinds += [self.skew, self.fill_disk, self.slow_disk, self.spoil_disk, self.rot, self.replace]
        kinds += [self.add, self.grow, self.drain] + (
            [self.abandon] if alone else [self.blackout, self.ledger_outage, self.starve]
        )
        self._kinds = self._random.sample(kinds, self._random.randint(2, 8))
        if not alone and self._random.random() < 0.25:
            self._kinds += [self.lopsided, self.spoil_disk] * 3
        if alone and self._random.random() < 0.1:
            self._kinds = [self.ledger_outage]
        if world.has_upheavals:
            self._kinds += [self.hang_disk] if alone else [self.hang_disk, self.upheaval, self.upheaval]
        if only_restarts:
            self._kinds = [self.crash, self.spoil_disk, self.spoil_disk, self.replace]

    async def strike(self):
        """Often just after a step of the protocol, where a fault does the most harm."""
        kind, machine = self._random.choice(self._kinds), self._random.choice(self._world.listed())
        spoils = kind in (self.spoil_disk, self.rot, self.replace)
        if victims := [each for each in self._world.listed() if each.name == self._victim]:
            self._backups.append(victims[0].platter.snapshot())
        if spoils or (self._alone and kind not in (self.add, self.grow, self.drain)):
            if not victims:
                return
            machine = victims[0]
        if self._random.random() < 0.5:
            moments = ["calendar", "calendar", "seal", "head", *((call, machine) for call in self._key_calls)]
            await self._world.moment(self._random.choice(moments), 5.0)
        if kind not in (self.add, self.grow, self.drain, self.ledger_outage):
            self._promises.faulty.add(machine.name)
        if spoils:
            self._promises.spoiled.add(machine.name)
        if kind in (self.partition, self.storm, self.starve):
            self._promises.unlinked.add(machine.name)
        self._world.tell(f"{kind.__name__} {machine}")
        await kind(machine)
        self._world.tell(f"end of {kind.__name__} {machine}")

    def _while(self):
        return asyncio.sleep(self._random.uniform(0, self._random.choice([0.1, 1, 5, 10, 25])))

    def _others(self, machine):
        return [other for other in self._world.machines.values() if other is not machine]

    async def crash(self, machine):
        self._world.stop(machine)
        await self._while()
        self._world.start(machine)

    async def blackout(self, _):
        self._promises.faulty.update(machine.name for machine in self._world.listed())
        await asyncio.gather(*map(self.crash, self._world.listed()))

    async def outage(self):
        """The whole cluster is down, often for longer than it retains, and its nodes come back one by one."""
        self._world.tell("outage")
        machines = self._world.listed()
        self._promises.faulty.update(machine.name for machine in machines)
        for machine in machines:
            self._world.stop(machine)
        await asyncio.sleep(self._random.uniform(5, 120))
        await self.blackout(None)
        self._world.tell("end of outage")

    async def pause(self, machine):
        if node := machine.node:
            node.paused = True
            await self._while()
            node.resume()

    async def partition(self, machine):
        """One way or both. Unless alone, the machine may take others with it, and the ledger may be out of reach."""
        others = self._others(machine)
        side = [machine, *self._random.sample(others, 0 if self._alone else self._random.randrange(len(others)) // 2)]
        outwards = {(inner, outer) for inner in side for outer in others if outer not in side}
        inwards = {(outer, inner) for inner, outer in outwards}
        self._promises.faulty.update(each.name for each in side)
        with contextlib.ExitStack() as stack:
            stack.enter_context(
                in_force(self._weather.cuts, self._random.choice([inwards, outwards, inwards | outwards]))
            )
            for each in side if self._random.random() < 0.4 else ():
                stack.enter_context(in_force(self._weather.ledger, Storm(each, loss=1.0)))
            await self._while()

    def _storm(self, machine, calls=None):
        choice = self._random.choice
        return Storm(
            machine, calls, choice([0.1, 0.4, 1.0]), choice([0, 0.3, 0.9]), choice([0, 0.5]), choice([0.3, 2, 10])
        )

    async def storm(self, machine):
        """Loss, duplication, and delays that may outlast the caller's patience."""
        everyone = not self._alone and self._random.random() < 0.3
        if everyone:
            self._promises.faulty.update(each.name for each in self._world.listed())
        storm = self._storm(None if everyone else machine)
        with in_force(self._weather.requests, storm), in_force(self._weather.replies, storm):
            await self._while()

    async def starve(self, machine):
        """Only some kinds of call suffer, so that the machine does not look dead."""
        calls = (self._random.choice(self._key_calls), self._random.choice(self._calls))
        with in_force(
            self._random.choice([self._weather.requests, self._weather.replies]), self._storm(machine, calls)
        ):
            await asyncio.sleep(self._random.uniform(5, 25))

    async def lopsided(self, machine):
        """One node misses batches and another is slow with them, so that a crew's members hold different sets."""
        slow = self._random.choice([other for other in self._world.listed() if other.name != machine.name])
        self._promises.faulty.add(slow.name)
        with (
            in_force(self._weather.requests, Storm(slow, ("Append", "Fence"), longest_s=2.0)),
            in_force(self._weather.requests, Storm(machine, ("Append",), loss=0.9)),
        ):
            await asyncio.sleep(self._random.uniform(5, 25))

    async def cut_ledger(self, machine):
        with in_force(self._weather.ledger, self._storm(machine)):
            await self._while()

    async def ledger_outage(self, _):
        self._promises.faulty.add(LEDGER)
        with in_force(self._weather.ledger, self._random.choice([Storm(loss=1.0), self._storm(None)])):
            await self._while()

    async def lag_watch(self, machine):
        with in_force(self._weather.watches, Storm(machine, longest_s=self._random.choice([1, 5, 15]))):
            await asyncio.sleep(self._random.uniform(5, 25))

    async def skew(self, machine):
        machine.skew_s = self._random.uniform(-1, 1) * self._random.choice([1, 5, 30])
        await self._while()
        machine.skew_s = 0.0

    async def fill_disk(self, machine):
        machine.full += 1
        await self._while()
        machine.full -= 1

    async def hang_disk(self, machine):
        machine.hung += 1
        await self._while()
        machine.hung -= 1

    async def upheaval(self, _):
        with self._random.choice(UPHEAVALS)(self._world):
            await asyncio.sleep(self._random.uniform(2, 25))

    async def slow_disk(self, machine):
        """If it is very slow, the node also sets itself aside, so owners and leads change while windows are open."""
        machine.sync_s = self._random.choice([0.3, 3.0])
        _list_as_slow(machine, machine.sync_s > 1)
        await self._while()
        machine.sync_s = 0.01
        _list_as_slow(machine, False)

    async def spoil_disk(self, machine):
        """It comes back with an empty disk, or one from any earlier moment."""
        self._world.stop(machine)
        machine.platter = self._random.choice([Platter(), *self._backups[-3:]]).snapshot()
        if self._random.random() < 0.5:
            await self._while()
        self._world.start(machine)

    async def rot(self, machine):
        machine.platter.rot(self._random)
        if self._random.random() < 0.5:
            await self.crash(machine)

    async def _change_roster(self, change):
        def allowed(roster):
            try:
                return change(roster)
            except ValueError:
                return roster

        if nodes := self._world.ready():
            node = self._random.choice(nodes)
            await self._world.ask(node, lambda: node.calendar.update_roster(allowed))

    async def replace(self, machine):
        """The name moves to another machine, new or used before, while the old process may live on."""
        earlier = [other for other in self._others(machine) if other.name == machine.name]
        successor = self._random.choice([*earlier, None]) or self._world.new_machine(machine.name)
        if self._random.random() < 0.3:
            self._world.stop(machine)
        self._world.start(successor)
        await self._change_roster(lambda roster: roster.joined_by(successor.member))

    async def add(self, machine):
        """A new node, or else one that is draining is asked to stay."""
        if machine.name not in self._promises.history.roster.draining:
            if len(self._world.machines) >= self._most_machines:
                return
            self._world.start(machine := self._world.new_machine(f"n{len(self._world.machines)}"))
        await self._change_roster(
            lambda roster: (
                roster if machine.name in _names(roster) - {*roster.draining} else roster.joined_by(machine.member)
            )
        )

    async def grow(self, _):
        """Several new nodes join in one change, and the lanes are cut anew. Their zones may reorder the ring."""
        world, newcomers = self._world, []
        for _ in range(min(self._random.randint(2, 4), self._most_machines - len(world.machines))):
            machine = world.new_machine(f"n{len(world.machines)}")
            machine.member = Member(machine.name, machine.member.url, self._random.choice(["", "z"]))
            world.start(machine)
            newcomers.append(machine.member)
        await self._change_roster(
            lambda roster: functools.reduce(
                Roster.joined_by, (each for each in newcomers if each.name not in _names(roster)), roster
            )
        )

    async def retune(self):
        """Any of the three settings, often so short that data expires, and at times while a change is pending."""
        choice, window_s = self._random.choice, self._world.settings.window_s
        every_s = window_s * choice([1, 2, 3, 5] if window_s > 2 else [2, 3, 4])
        horizon_s = every_s * choice([1, 1, 2]) + window_s * choice([0, 0, 1])
        retain_s = choice([horizon_s, horizon_s + 1, 3 * horizon_s, 100, 3600])
        values = {"every_s": every_s, "horizon_s": horizon_s, "retain_s": retain_s}
        asked = dict(self._random.sample(sorted(values.items()), choice([1, 2, 3, 3])))

        def allowed(page):
            try:
                return retuned(page, NewTiming(**asked))
            except ValueError:
                return page

        if nodes := self._world.ready():
            if self._random.random() < 0.5:
                await self._world.moment(choice(["calendar", "head"]), 5.0)
            node = choice(self._world.ready() or nodes)
            self._world.tell(f"retune {asked}")
            self._promises.history.timetable.asked.add(tuple(asked.items()))
            await self._world.ask(node, lambda: node.calendar.update(allowed))

    async def abandon(self, machine):
        """It is drained because it has died. It is not started again unless another fault makes that necessary."""
        self._world.stop(machine)
        self._world.abandoned.add(machine)
        await self.drain(machine)

    async def drain(self, machine):
        if len(self._world.listed()) > CREW_SIZE:
            await self._change_roster(
                lambda roster: roster.drained_of(machine.name) if machine.name in _names(roster) else roster
            )


def _list_as_slow(machine, is_slow):
    async def change(calendar):
        if is_slow != (machine.name in calendar.page.standings.slow):
            with contextlib.suppress(*PASSING):
                await calendar.update(lambda page: page.listing_slow(machine.name, is_slow, len(calendar.urls)))

    if (node := machine.node) and node.handlers:
        node.start(change(node.calendar))


def _names(roster):
    return {member.name for member in roster.members}
