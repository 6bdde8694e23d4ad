"""A machine, and the real node code that runs on it. Only the detector is left out: a result is a plain count."""

import asyncio

import msgspec
import xxhash

from shoal.records.record import decode
from shoal.refresh.result import Coverage, Result
from shoal.refresh.service import Results
from shoal.runtime.tasks import first_done, keep_trying, together
from shoal.windows.calendar import Calendar
from shoal.windows.keeper import Keeper
from shoal.windows.save import lineage
from shoal.windows.seal.contents import unpack
from shoal.windows.settings import Member
from tests.simulation.disk import Disk, Platter
from tests.simulation.ledger import LedgerLink
from tests.simulation.loop import Process
from tests.simulation.network import Links


class Machine:
    def __init__(self, name, url, zone=""):
        self.member, self.name = Member(name, url, zone), name
        self.platter, self.node = Platter(), None
        self.full, self.hung, self.sync_s, self.skew_s = 0, 0, 0.01, 0.0

    def __repr__(self):
        return self.member.url


class Node(Process):
    """One life of a machine's process, wired as `shoal.node.process` wires it."""

    def __init__(self, world, machine):
        super().__init__(world.loop)
        self.world, self.machine, self.name, self.handlers = world, machine, machine.name, {}
        self.start(self._live()).add_done_callback(self._ended, context=world.loop.outside.context)

    def wall(self):
        return self.world.wall() + self.machine.skew_s

    async def answer(self, call):
        reply = await self.handlers[type(call)](call)
        self.still_alive()
        self.world.answered(self, call, reply)
        return reply

    async def _live(self):
        world, me, ledger = self.world, self.machine.member, LedgerLink(self.world, self)
        calendar = self.calendar = Calendar(ledger)
        await keep_trying(lambda: calendar.join(world.settings, world.founders, self.wall()), "read the ledger")
        while calendar.urls.get(me.name) != me.url:
            await asyncio.sleep(0.5)
            await keep_trying(calendar.refresh, "read the ledger")
        disk, has_moved = Disk(world, self), self.machine.platter.last_run_on is not self.machine
        if await keep_trying(lambda: lineage.may_run_elsewhere(me.name, ledger, disk, has_moved), "read the ledger"):
            await lineage.supersede(me.name, calendar)
        self.machine.platter.last_run_on = self.machine
        keeper = self.keeper = Keeper(me, calendar, ledger, Links(world, self), disk, self.wall)
        results = self.results = Results(keeper, self._count)
        self.archive, self._reader, self.queries, self.lead = (
            results.archive,
            results.reader,
            results.queries,
            results.lead,
        )
        self.handlers = keeper.handlers | results.handlers
        self.calls = tuple(self.handlers)
        world.joined(self)
        duties = [*keeper.duties().values(), *results.duties().values(), self._stand_still_when_given_up]
        await first_done(keeper.tenure.until_retired(), together(duty() for duty in duties))  # no failure is excused

    async def _stand_still_when_given_up(self):
        def wake():
            if self.machine.hung:
                self.world.loop.after(0.1, wake)
            else:
                self.resume()

        while True:
            await self.keeper.view.until_given_up()
            self.paused = True
            self.world.loop.after(0.1, wake)
            await asyncio.sleep(1)

    def _ended(self, life):
        if self.alive:
            if life.cancelled() or life.exception():
                self.world.crashed(RuntimeError("a duty was cancelled") if life.cancelled() else life.exception())
            self.world.stop(self.machine)

    async def _load(self, source):
        return unpack(await source.fetch(self.keeper.objects)).messages

    async def _count(self, job):
        """`other_names` carries what was counted, for the checker."""
        start, end = job.question.start, job.question.end
        scope, load = job.looking_back(self.calendar.page).scope, self._load
        drafts = job.kind == "refresh"
        await self._reader.until_readable(scope, drafts)
        numbers = range(self.calendar.settings.lanes)
        lanes = await together(self._reader.lane(lane, scope, load, load, drafts) for lane in numbers)
        messages = [decode(record) for lane in lanes for part in lane.parts for record in part]
        messages += [decode(record) for lane in lanes for late in lane.late for record in late.messages]
        aliases = [alias for lane in lanes for alias in lane.names.reports(None)]
        oldest = self.calendar.settings.alias_life.oldest_at(start)
        counted = {
            "messages": sorted({message.id for message in messages if start <= message.ts < end}),
            "aliases": sorted({alias.same_as for alias in aliases if oldest <= alias.ts < end}),
        }
        windows = sorted((window for lane in lanes for window in lane.windows), key=lambda w: (w.start, w.lane))
        gaps = sorted(gap for lane in lanes for gap in lane.alias_gaps)
        missing = [(window.lane, window.start) for window in windows if window.state == "missing"]
        await self.world.poison(self, counted["messages"])
        signature = xxhash.xxh3_64_hexdigest(msgspec.json.encode([counted, missing, gaps]))
        await asyncio.sleep(self.world.random.uniform(0, self.world.analysis_s))
        await self._reader.confirm(lanes)
        if signature == job.unless:
            return None
        return Result(
            version=None,
            start=start,
            end=end,
            read_through=job.read_through,
            messages=len(counted["messages"]),
            users=0,
            fit=0.0,
            groups=[],
            other_names=counted,
            coverage=Coverage(windows, [], gaps, scope.since),
            signature=signature,
        )
