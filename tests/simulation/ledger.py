"""A linearizable ledger, behind a link that may be slow, lossy or cut."""

import asyncio

from shoal.ledger.calls import writes_of
from shoal.ledger.interface import Entry
from shoal.runtime.errors import LedgerUnavailable
from tests.simulation.loop import settle

TIMEOUT_S = 2.0


class Database:
    """The ledger's true state. Each of `observers` sees every write and deletion as it lands."""

    def __init__(self):
        self.entries, self.revision, self.observers, self.watchers = {}, 0, [], {}

    def scan(self, start, stop):
        return {key: self.entries[key] for key in sorted(self.entries) if start <= key < stop}

    def swap(self, key, expected, value, also, given=None):
        wanted = {**(given or {}), key: expected}
        if any((self.entries[each].revision if each in self.entries else 0) != wanted[each] for each in wanted):
            return None
        self.revision += 1
        self._change({**(also or {}), key: value})
        for wake in [wake for written in (key, *(also or ())) for wake in self.watchers.pop(written, ())]:
            wake()
        return self.revision

    def delete(self, start, stop):
        self._change(dict.fromkeys(self.scan(start, stop)))

    def _change(self, values):
        for key, value in values.items():
            if value is None:
                self.entries.pop(key, None)
            else:
                self.entries[key] = Entry(value, self.revision)
        for key, value in values.items():
            for observe in self.observers:
                observe(key, value)


class LedgerLink:
    """Implements `Ledger` for one node. A call that times out may have landed, or may land much later."""

    def __init__(self, world, node):
        self._world, self._node, self._book = world, node, world.book

    async def get(self, key):
        return await self._call(lambda: self._book.entries.get(key))

    async def scan(self, start, stop):
        return await self._call(lambda: self._book.scan(start, stop))

    async def swap(self, key, expected, value, also=None, given=None):
        writes_of(key, value, also)
        return await self._call(lambda: self._book.swap(key, expected, value, also, given))

    async def delete(self, start, stop):
        await self._call(lambda: self._book.delete(start, stop))

    async def watch(self, key, seen):
        self._node.still_alive()
        if key not in self._book.entries or self._book.entries[key].revision <= seen:
            written = self._world.loop.create_future()
            self._book.watchers.setdefault(key, []).append(lambda: settle(written, None))
            await written
        entry = await self.get(key)
        await asyncio.sleep(self._world.weather.watch_lag_s(self._node.machine))
        return entry

    def _call(self, operation):
        self._node.still_alive()
        loop, weather, machine = self._world.loop, self._world.weather, self._node.machine
        answer = loop.create_future()
        there_s, back_s = weather.ledger_delay_s(machine), weather.ledger_delay_s(machine)

        def land():
            outcome = operation()
            if back_s is not None:
                loop.after(back_s, settle, answer, outcome)

        if there_s is not None:
            loop.after(there_s, land)
        if there_s is None or back_s is None or there_s + back_s > TIMEOUT_S:
            loop.after(TIMEOUT_S, settle, answer, LedgerUnavailable("the ledger did not answer"))
        return answer
