"""Relays, analysts and an operator, each calling a node as its HTTP handler would."""

import asyncio
import itertools

import msgspec

from shoal.records.parse import parse
from shoal.refresh.lead.failures import CannotAnalyse
from shoal.refresh.queries import NotRetained, NotSealed
from shoal.refresh.result import Result
from shoal.windows.save.owner import Save
from shoal.windows.settings import Window

LONGEST_BACKLOG_S = 200


class Clients:
    def __init__(self, world):
        self._world, self._random, self._promises = world, world.random, world.promises
        self._numbers = itertools.count()

    def now(self):
        return self._promises.history.page.clock or self._world.wall()

    def line(self, ts, alias=False):
        """Each record has a label of its own: a message's id, or an alias's `same_as`."""
        label, user = f"r{next(self._numbers)}", f"u{self._random.randrange(40)}"
        fields = {"same_as": label} if alias else {"id": label, "room": "#a", "text": "hi"}
        return msgspec.json.encode({"ts": ts, "user": user, "relay": "r0", **fields})

    async def send(self, node, lines, patience_s=30.0, may_collect=True):
        """Whether there was a receipt."""
        parsed = parse(b"\n".join(lines))
        if receipt := await self._world.ask(node, lambda: node.keeper.intake.take(parsed, "", may_collect), patience_s):
            rejected = {rejection.line for rejection in receipt.rejected}
            rows = zip(parsed.lines, parsed.records, strict=True)
            self._promises.receipted([record for line, record in rows if line not in rejected])
        return receipt is not None

    async def read_latest(self, node):
        async def read():
            return [await node.archive.latest()]

        before = self._promises.history.head.latest
        for published in await self._world.ask(node, read) or ():
            self._promises.latest_read(published and msgspec.json.decode(published.result, type=Result), before)

    async def query(self, node, start, end, allow_missing):
        async def ask():
            try:
                return await node.queries.answer(start, end, None, allow_missing)
            except (NotSealed, NotRetained, CannotAnalyse):
                return None

        before = {window: set(records) for window, records in self._promises.history.acknowledged.items()}
        if result := await self._world.ask(node, ask):
            self._promises.query_answered(node, result, allow_missing, before)
        return result

    async def move_clock(self, node, now):
        await self._world.ask(node, lambda: node.calendar.update(lambda page: page.closing_at(now)), 3.0)

    async def relay_once(self):
        """A few records, some late or early. They may be given up on, or sent again though they are saved."""
        random, window_s = self._random, self._world.settings.window_s
        ages_s = random.choices([0.0, 1.0, window_s, 5 * window_s, -window_s], [8, 4, 2, 1, 1], k=random.randint(1, 4))
        lines = [self.line(self.now() - random.random() * age_s, random.random() < 0.15) for age_s in ages_s]
        while nodes := self._world.ready():
            saved = await self.send(random.choice(nodes), lines)
            if random.random() > (0.2 if saved else 0.7):
                return
            await asyncio.sleep(random.uniform(0, 3))

    def _retain_s(self):
        """The one that applies, or one that did or will."""
        changes = self._promises.history.timetable.changes
        return (self._random.choice(changes[-3:]) if changes[1:] else changes[0])[1].retain_s

    async def look_far_back_once(self):
        """A query from about as long ago as the cluster retains."""
        random = self._random
        if nodes := self._world.ready():
            start = int(self.now() - min(self._retain_s(), LONGEST_BACKLOG_S) * random.uniform(0.5, 1.2))
            end = random.randint(start + 1, max(int(self.now()), start + 1))
            await self.query(random.choice(nodes), start, end, random.random() < 0.5)

    async def backlog_once(self):
        """What a relay has kept through an outage: some of it about as old as the cluster retains, or older."""
        random, oldest_s = self._random, min(self._retain_s(), LONGEST_BACKLOG_S)
        ages_s = [oldest_s * random.choice([random.random(), random.uniform(0.8, 1.1)]) for _ in range(3)]
        if nodes := self._world.ready():
            await self.send(random.choice(nodes), [self.line(self.now() - age_s) for age_s in ages_s])

    async def own_once(self):
        """The protocol lets any node act as owner, though routing seldom picks one from outside the crew."""
        if nodes := self._world.ready():
            node, settings, parsed = self._random.choice(nodes), self._world.settings, parse(self.line(self.now()))
            slot = settings.slot(parsed.ts[0])

            async def save():
                await node.calendar.open([slot])
                window = Window(node.calendar.settings.lanes_in(slot).of(parsed.name_hash).item(), slot)
                await node.answer(Save({window: parsed.blob}))

            await self._world.ask(node, save)

    async def analyse_once(self):
        random, window_s = self._random, self._world.settings.window_s
        if nodes := self._world.ready():
            end = int(self.now()) - random.randrange(4 * window_s)
            if random.random() < 0.7:
                await self.read_latest(random.choice(nodes))
            else:
                await self.query(
                    random.choice(nodes), end - random.randint(1, 3 * window_s), end, random.random() < 0.5
                )

    async def tick_once(self):
        """A replay clock moves unevenly, and now and then leaps."""
        if nodes := self._world.ready():
            step_s = self._random.uniform(0, 40 if self._random.random() < 0.03 else 2)
            await self.move_clock(self._random.choice(nodes), self.now() + step_s)
