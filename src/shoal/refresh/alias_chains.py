"""Looks through every lane's aliases by their hashes alone, which take a fiftieth of the memory."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence, Set
from copy import copy
from functools import partial

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shoal.arrays.runs import distinct, matches
from shoal.identity.events import Hashes
from shoal.identity.name_table import NameTable
from shoal.records.record import stable_hashes
from shoal.refresh.work.reading import Reader
from shoal.refresh.work.scope import Scope
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import Call, Handlers, Messenger, Reply
from shoal.runtime.tasks import few_at_a_time, first_answer, or_none, together
from shoal.windows.calendar import Calendar
from shoal.windows.settings import Window

MOST_PAIRS = memory_limit() // 512  # of all lanes. Each takes 16 bytes, and 64 while they are sorted
LANES_AT_ONCE = 8
CREW_PATIENCE_S = 30.0


class _LaneAliases(msgspec.Struct, array_like=True):
    """Those that bear on a scope, less the `unread` slots'."""

    lane: int
    scope: Scope
    unread: list[int]


class ReadAliasPairs(Call[bytes]):
    """The hashes of each alias's two names. If there are too many, the oldest are left out."""

    traffic = "aliases"
    of: _LaneAliases
    most: int


class ReadAliasedHashes(Call[bytes]):
    """Those of at least the names that have an alias."""

    traffic = "aliases"
    of: _LaneAliases


class SpellAliased(Call[set[str]]):
    """The names that have one of these hashes, and an alias."""

    traffic = "aliases"
    of: _LaneAliases
    hashes: bytes


class AliasChains:
    def __init__(self, name: str, calendar: Calendar, network: Messenger, reader: Reader) -> None:
        self._name, self._calendar, self._network, self._reader = name, calendar, network, reader
        self.handlers: Handlers = {
            ReadAliasPairs: lambda call: self._answer(call.of, partial(_pairs, call.most)),
            ReadAliasedHashes: lambda call: self._answer(call.of, lambda table: aliased_in(table).tobytes()),
            SpellAliased: lambda call: self._answer(call.of, lambda table: table.names_with(_hashes(call.hashes))),
        }

    async def aliased(self, scope: Scope, are_wanted: Callable[[Hashes], Awaitable[NDArray[np.bool_]]]) -> set[str]:
        """At least the wanted names that have an alias."""

        async def in_lane(lane: int) -> set[str]:
            hashes = _hashes(await self._ask(lane, ReadAliasedHashes(own := _LaneAliases(lane, scope, []))))
            return await self._spelt(own, hashes[await are_wanted(hashes)])

        return set[str]().union(*await few_at_a_time(in_lane, range(self._calendar.settings.lanes), LANES_AT_ONCE))

    async def beside(self, scope: Scope, hashes: Hashes) -> set[str]:
        """The names of the aliases that have one of these hashes at either end."""

        async def in_lane(lane: int) -> set[str]:
            call = ReadAliasPairs(_LaneAliases(lane, scope, []), MOST_PAIRS // LANES_AT_ONCE)
            pairs = _hashes(await self._ask(lane, call)).reshape(-1, 2)
            return await self._spelt(call.of, distinct(pairs[np.isin(pairs, hashes).any(axis=1), 0]))

        return set[str]().union(*await few_at_a_time(in_lane, range(self._calendar.settings.lanes), LANES_AT_ONCE))

    async def ahead(
        self, scope: Scope, unread: Mapping[int, list[int]], names: Set[str], both_ways: bool, most: int
    ) -> tuple[set[str], bool]:
        """The names that these seem to lead to through up to so many aliases, and whether that was `both_ways`.

        It is only a guess, which saves asking for a chain one link at a time. It lacks what cannot be read just now.
        """
        every = [_LaneAliases(lane, scope, unread.get(lane, [])) for lane in range(self._calendar.settings.lanes)]

        async def read(own: _LaneAliases) -> tuple[_LaneAliases, Hashes]:
            pairs = await or_none(self._ask(own.lane, ReadAliasPairs(own, MOST_PAIRS // len(every) + 1)))
            return own, _hashes(pairs or b"").reshape(-1, 2)

        async def spell(lane: tuple[_LaneAliases, Hashes]) -> set[str]:
            theirs = await asyncio.to_thread(np.intersect1d, lane[1][:, 0], found)
            return await or_none(self._spelt(lane[0], theirs)) or set()

        lanes = await few_at_a_time(read, every, LANES_AT_ONCE)
        follow = partial(reached, [pairs for _, pairs in lanes], names, most)
        found, is_whole = await asyncio.to_thread(follow, both_ways)
        if both_ways and not is_whole:
            found, _ = await asyncio.to_thread(follow, both_ways := False)
        return set[str]().union(*await few_at_a_time(spell, lanes, LANES_AT_ONCE)), both_ways

    async def _spelt(self, own: _LaneAliases, hashes: Hashes) -> set[str]:
        return await self._ask(own.lane, SpellAliased(own, hashes.tobytes())) if len(hashes) else set()

    async def _ask(self, lane: int, call: Call[Reply]) -> Reply:
        """This node asks itself last, since any node can read any lane."""
        nodes = dict.fromkeys((*sorted(self._calendar.placement().crews[lane], key=self._network.is_down), self._name))
        return await first_answer((partial(self._network.call, name, call) for name in nodes), CREW_PATIENCE_S)

    async def _answer(self, own: _LaneAliases, read: Callable[[NameTable], Reply]) -> Reply:
        last = self._calendar.settings.slot((scope := own.scope).read_through - 1)
        await self._calendar.require(lambda page: page.closed >= last, "the range is not closed")
        settings, peeked = self._calendar.settings, replace(scope, since=scope.end)
        slots = range(settings.first_alias_slot(scope.since), last + 1)
        sealed = await self._reader.aliases.table(own.lane, slots, own.unread)
        windows = (Window(own.lane, slot) for slot in settings.slots_with(own.lane, scope.open.slots))
        late = await together(self._reader.open.late(window, peeked) for window in windows)
        return await asyncio.to_thread(read, NameTable.joined([sealed, *(NameTable(each.aliases) for each in late)]))


def _hashes(packed: bytes) -> Hashes:
    return np.frombuffer(packed, np.uint64)


def aliased_in(table: NameTable) -> Hashes:
    """At least the names that have an alias."""
    newest = stable_hashes(each.user for each in table.aliases)
    return distinct(np.concatenate([newest, *(each.names for each in table.checkpoints)]))


def _pairs(most: int, table: NameTable) -> bytes:
    """A checkpoint keeps what it has read, so each is read through a copy."""
    parts = [stable_hashes(name for each in table.aliases[::-1] for name in (each.user, each.same_as)).reshape(-1, 2)]
    for checkpoint in sorted(table.checkpoints, key=lambda each: -each.header.last_slot):
        if sum(map(len, parts)) < most:
            events = copy(checkpoint).events
            parts.append(np.column_stack([events.name, events.to]))
    return np.concatenate(parts)[:most].tobytes()


def reached(pairs: Sequence[Hashes], names: Collection[str], most: int, both_ways: bool) -> tuple[Hashes, bool]:
    """Where up to so many of the pairs lead from the names, and whether that is everywhere that they lead."""
    links = np.concatenate([*pairs, *(each[:, ::-1] for each in pairs if both_ways)])
    order = np.argsort(links[:, 0])
    starts, ends = links[order, 0], links[order, 1]
    found, further = set[int](), set(stable_hashes(names).tolist())
    while further:
        rows, _ = matches(starts, np.fromiter(further, np.uint64))
        if (most := most - len(rows)) < 0:
            break
        found |= further
        further = set(ends[rows].tolist()) - found
    return np.fromiter(found, np.uint64), not further
