"""Gives a listing the aliases from before its range. It asks each lane's crew for just its speakers'."""

import asyncio
from collections.abc import Sequence, Set
from functools import partial

import msgspec

from shoal.identity.name_table import NameTable
from shoal.records.record import Alias
from shoal.records.reported import ReportedAlias, reported
from shoal.records.stubs import Stubs
from shoal.refresh.alias_chains import AliasChains
from shoal.refresh.alias_search import AliasSearch, Reach, lanes_to_ask
from shoal.refresh.result import AliasGap
from shoal.refresh.work.alias_reading import AliasReader
from shoal.refresh.work.reading import Reading
from shoal.refresh.work.scope import Scope
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import first_answer, together
from shoal.windows.calendar import Calendar
from shoal.windows.seal.contents import unpack
from shoal.windows.seal.sources import Source
from shoal.windows.store.objects import Objects

FEW_EVENTS = 20_000  # fetching so many costs less than finding out who spoke
CREW_PATIENCE_S = 2.0


class _OldAliases(msgspec.Struct, array_like=True):
    """The lane's whole table has about so many `events`."""

    aliases: list[ReportedAlias]
    gaps: list[AliasGap]
    events: int


class ReadOldAliases(Call[_OldAliases]):
    """Those of these names, or of all, in the slots from `first` to before `stop` but the `unread`."""

    traffic = "aliases"
    lane: int
    first: int
    stop: int
    unread: list[int]
    names: list[str] | None
    both_ways: bool


class OldAliasSearch:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        network: Messenger,
        objects: Objects,
        reader: AliasReader,
        chains: AliasChains,
    ) -> None:
        self._name, self._calendar, self._network, self._objects, self._reader = (
            name,
            calendar,
            network,
            objects,
            reader,
        )
        self._chains = chains
        self.handlers: Handlers = {ReadOldAliases: self._answer}

    async def complete(self, lanes: Sequence[Reading[Source, Source]], scope: Scope) -> None:
        """Adds to readings of every lane that have no history: the gaps to each, and the aliases to the first."""
        settings, every = self._calendar.settings, range(len(lanes))
        first, stop = settings.first_alias_slot(scope.since), settings.slot(scope.start)

        def unread(lane: int) -> list[int]:
            return [settings.slot(gap.start) for gap in lanes[lane].alias_gaps]

        async def ask(lane: int, names: list[str] | None, both_ways: bool = False) -> _OldAliases:
            return await self._ask_crew(ReadOldAliases(lane, first, stop, unread(lane), names, both_ways))

        async def read(names: Set[str], reach: Reach) -> list[Alias]:
            by_lane = (each for each in lanes_to_ask(names, reach, first, settings).items() if each[0] in every)
            return _whole(await together(ask(lane, some, reach != "own") for lane, some in by_lane))

        tables = await together(ask(lane, []) for lane in every)
        for reading, table in zip(lanes, tables, strict=True):
            reading.alias_gaps += table.gaps
        if (events := sum(each.events for each in tables)) > FEW_EVENTS:
            ahead = partial(self._chains.ahead, scope, {lane: unread(lane) for lane in every})
            search = AliasSearch(
                read, ahead, settings.alias_life, None if any(each.is_unmeasured for each in lanes) else scope.clocks
            )
            search.learn(alias for each in lanes for alias in each.aliases)
            lanes[0].history = NameTable(list(await search.including(await self._speakers(lanes))))
        elif events:
            lanes[0].history = NameTable(_whole(await together(ask(lane, None) for lane in every)))

    async def _speakers(self, lanes: Sequence[Reading[Source, Source]]) -> set[str]:
        names = set[str]()
        for reading in lanes:
            for source in (*reading.parts, *reading.nearby):
                contents = await asyncio.to_thread(unpack, await source.fetch(self._objects))
                names.update((await asyncio.to_thread(Stubs.of_blob, contents.blob)).names)
            for late in reading.late:
                names.update((await asyncio.to_thread(Stubs.of_blob, late.blob)).names)
        return names

    async def _ask_crew(self, call: ReadOldAliases) -> _OldAliases:
        crew = self._calendar.placement().crews[call.lane]
        nodes = dict.fromkeys((*sorted(crew, key=self._network.is_down), self._name))
        return await first_answer((partial(self._network.call, name, call) for name in nodes), CREW_PATIENCE_S)

    async def _answer(self, call: ReadOldAliases) -> _OldAliases:
        await self._calendar.require(lambda page: page.closed >= call.stop - 1, "the range is not closed")
        table, gaps = await self._reader.unless_lost(call.lane, range(call.first, call.stop), call.unread)

        def answer() -> _OldAliases:
            events = len(table.aliases) + sum(each.header.events for each in table.checkpoints)
            return _OldAliases(list(map(reported, table.reports(call.names, call.both_ways))), gaps, events)

        return await asyncio.to_thread(answer)


def _whole(found: list[_OldAliases]) -> list[Alias]:
    if any(each.gaps for each in found):
        raise RetryLater("a window has just been lost")
    return [alias for each in found for alias in each.aliases]
