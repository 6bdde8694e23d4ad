"""Fetches a few people's counted messages from the nodes that hold them, out of exactly a result's windows."""

import asyncio
import dataclasses
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Set
from functools import partial
from itertools import compress
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shoal.collectives.team import Team
from shoal.identity.events import contested
from shoal.identity.name_table import NameTable
from shoal.identity.names import founding_name
from shoal.identity.people import counted
from shoal.native import blobs
from shoal.reading.lanes import Lanes, LaneWork
from shoal.records.question import Question
from shoal.records.record import Alias, Stamp, decode_presence, stable_hashes
from shoal.records.reported import packed_relays, plain, with_relays
from shoal.records.table import Columns, Table
from shoal.refresh.alias_chains import AliasChains
from shoal.refresh.alias_search import AliasSearch, Reach, lanes_to_ask
from shoal.refresh.listing_memory import Load
from shoal.refresh.queries import NotRetained
from shoal.refresh.result import Result
from shoal.refresh.work.prepared import Loaded
from shoal.refresh.work.reading import Reader
from shoal.refresh.work.scope import Scope, scope_of
from shoal.refresh.work.tables import Tables
from shoal.runtime.grid import DIRECT_UP_TO
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import Call, Handlers, Messenger
from shoal.runtime.tasks import first_answer, in_thread_if_large, together
from shoal.windows.calendar import Calendar
from shoal.windows.seal.contents import Only, messages_among, unpack
from shoal.windows.seal.open_windows import OpenSlots
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.seals import Seals
from shoal.windows.seal.sources import Source, merged
from shoal.windows.segments.searching import SegmentSearch
from shoal.windows.segments.terms import Terms
from shoal.windows.settings import Window
from shoal.windows.store.objects import Objects

HOLDER_PATIENCE_S = 0.25
FEW_NODES = 4  # that are asked, with that patience. More are given as long as most of them take
WINDOWS_AT_ONCE = min(max(memory_limit() >> 30, 2), 4)


class Excerpt(msgspec.Struct, array_like=True):
    """`relays` has those of each alias.

    If the messages would take too much memory, it has their `weights` instead: how much each name's would take.
    `last_moves` has the time of each name's last join or part in an open window, which may be ahead of the clock.
    """

    messages: list[bytes]
    aliases: list[Alias]
    stamps: list[Stamp] = []
    relays: list[str] = []
    weights: dict[str, int] = {}
    last_moves: dict[str, float] = {}

    @property
    def reported_aliases(self) -> list[Alias]:
        return list(map(with_relays, self.aliases, self.relays)) or self.aliases


class Portion(NamedTuple):
    """One `part` of so many `parts` of some messages, by their ids, unless that takes more than the `most` memory."""

    most: int | None = None
    part: int = 0
    parts: int = 1

    def has(self, ids: NDArray[np.uint64]) -> NDArray[np.bool_]:
        return np.asarray(ids % np.uint64(self.parts) == self.part)


EVERYTHING = Portion()


class TooHeavy(Exception):
    """More than the portion allows. `weights` has the memory that each name's messages would take."""

    def __init__(self, weights: Counter[str]) -> None:
        self.weights = weights


class ReadNames(Call[Excerpt]):
    """These names' aliases, and their messages if asked, from all the lane's windows but the `unread` slots.

    Messages outside `rooms` may be left out. Copies share a room, so those never decide which of the rest count.
    """

    traffic = "casework"
    lane: int
    scope: Scope
    unread: list[int]
    names: list[str]
    with_messages: bool
    rooms: tuple[str, ...] | None = None
    both_ways: bool = False  # also the aliases that give other names to these
    portion: Portion = EVERYTHING


class ReadInLanes(msgspec.Struct, array_like=True):
    """The `call` for each of some lanes, but for those that have their `own`."""

    call: ReadNames
    own: dict[int, ReadNames]

    def narrowed(self, lanes: list[int]) -> "ReadInLanes":
        return ReadInLanes(self.call, {lane: self.own[lane] for lane in lanes if lane in self.own})

    def for_lane(self, lane: int) -> ReadNames:
        return self.own.get(lane) or replace(self.call, lane=lane)


class Recounted(NamedTuple):
    """Some people's messages, and the saved copies that they were `counted` from."""

    counted: Table
    saved: Table


class _Gathering:
    """A portion of a lane's messages. Once that is too heavy, they are only weighed."""

    def __init__(self, portion: Portion) -> None:
        self._portion, self._weights = portion, Counter[str]()
        self.messages, self.stamps, self.excess = list[bytes](), list[Stamp](), dict[str, int]()

    async def add(self, some: Excerpt) -> None:
        messages, most = some.messages, self._portion.most
        if messages and self._portion != EVERYTHING:
            messages, weights = await in_thread_if_large(sum(map(len, messages)), partial(self._weighed, messages))
            self._weights.update(weights)
        self.messages += messages
        self.stamps += some.stamps
        if most is not None and self._weights.total() > most:
            self.messages, self.stamps, self.excess = [], [], dict(self._weights)

    def _weighed(self, messages: list[bytes]) -> tuple[list[bytes], Counter[str]]:
        if self._portion.parts > 1:
            messages = list(compress(messages, self._portion.has(Columns.of(b"".join(messages)).id)))
        return messages, _weights(messages)


def _weights(messages: list[bytes]) -> Counter[str]:
    columns, memory = Columns.of(b"".join(messages)), [Load(1, len(each)).memory for each in messages]
    return Counter(dict(zip(columns.names, map(int, np.bincount(columns.user, memory)), strict=True)))


def _united(_: ReadInLanes, parts: list[dict[int, Excerpt]]) -> dict[int, Excerpt]:
    return {lane: excerpt for part in parts for lane, excerpt in part.items()}


def names_of(person: str, result: Result) -> set[str]:
    return {founding_name(person), *result.other_names.get(person, ())}


class Excerpts:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        network: Messenger,
        objects: Objects,
        seals: Seals,
        sealer: Sealer,
        reader: Reader,
        tables: Tables,
        segments: SegmentSearch,
        lanes: Lanes,
    ) -> None:
        self._name, self._calendar, self._network = name, calendar, network
        self._objects, self._seals, self._sealer = objects, seals, sealer
        self.handlers: Handlers = {ReadNames: self._read_names}
        self._lanes, work = lanes, (self._read_in_lane, _united, ReadInLanes.narrowed)
        self._reading = lanes.serve(LaneWork(ReadInLanes, dict[int, Excerpt], *work))
        self._reader, self._tables, self._segments = reader, tables, segments
        self._room, self.chains = asyncio.Semaphore(WINDOWS_AT_ONCE), AliasChains(name, calendar, network, reader)
        self.heavy_turn = asyncio.Lock()  # for a survey that holds one part of very many messages

    async def messages_of(
        self, people: Collection[str], result: Result, rooms: tuple[str, ...] | None, portion: Portion
    ) -> Recounted:
        """A name may belong to a person for only part of the range, so names are resolved afresh, as the result did."""
        asked = {name for person in people for name in names_of(person, result)}
        sighted, count = await self.to_count(asked, result, rooms, portion)
        table = await asyncio.to_thread(count, sighted)
        theirs = await asyncio.to_thread(lambda: table.take(is_of(table, set(people)) & portion.has(table.id)))
        return Recounted(theirs, sighted)

    async def to_count(
        self, names: Set[str], result: Result, rooms: tuple[str, ...] | None, portion: Portion = EVERYTHING
    ) -> tuple[Table, Callable[[Table], Table]]:
        """The sightings under these names, and what turns any of them into people's messages, as the result did."""

        async def read(some: Set[str], reach: Reach) -> list[Alias]:
            found = await self._ask(some, result, None, with_messages=False, reach=reach)
            return [alias for excerpt in found for alias in excerpt.reported_aliases]

        excerpts = await self._ask(names, result, rooms, with_messages=True, portion=portion)
        if any(each.weights for each in excerpts):
            weights = (Counter(each.weights) + _weights(each.messages) for each in excerpts)
            raise TooHeavy(await asyncio.to_thread(lambda: sum(weights, Counter[str]())))
        records = [record for excerpt in excerpts for record in excerpt.messages]
        stamps = [stamp for excerpt in excerpts for stamp in excerpt.stamps]
        scope = Scope(result.start, result.end, result.read_through, result.since)
        ahead, life = partial(self.chains.ahead, scope, self._unread(result)), self._calendar.settings.alias_life
        aliases = list(await AliasSearch(read, ahead, life, result.coverage.clocks).including(names))
        for excerpt in await self._ask(contested(aliases), result, None, with_messages=True):
            records += excerpt.messages  # whether such a name spoke, in any room, decides who was who
            stamps += excerpt.stamps

        def count(sighted: Table) -> Table:
            settings, question = self._calendar.settings, Question(result.start, result.end, rooms)
            nearby = scope_of(result).nearby(settings)._replace(stamps=stamps)
            table = counted([sighted], aliases, question, settings.alias_life, Team.solo(), nearby).table
            return _by_founding_names(table) if result.merges_holders else table

        return await asyncio.to_thread(Table.of, records), count

    async def require_retained(self, result: Result) -> None:
        page = await self._calendar.refresh()
        read = page.settings.slots(result.since, scope_of(result).nearby(page.settings).until)
        if read.start < (kept := page.kept_around(result.since)).start or read.stop > kept.stop:
            raise NotRetained("the messages behind this result are no longer retained")

    async def _ask(
        self,
        names: Iterable[str],
        result: Result,
        rooms: tuple[str, ...] | None,
        *,
        with_messages: bool,
        reach: Reach = "own",
        portion: Portion = EVERYTHING,
    ) -> list[Excerpt]:
        calendar = self._calendar
        last = calendar.settings.slot(result.read_through - 1)
        await calendar.require(lambda page: page.closed >= last, "the range is not closed")
        settings, unread = calendar.settings, self._unread(result)
        by_lane = lanes_to_ask(names, reach, settings.first_alias_slot(result.since), settings)

        def scope(lane: int) -> Scope:
            elsewhere = result.coverage.copies_elsewhere
            peeked = (each for each in result.coverage.open_windows if each.lane == lane and each.state == "open")
            slots = OpenSlots.as_of(self._calendar.page, (settings.slot(each.start) for each in peeked))
            return Scope(result.start, result.end, result.read_through, result.since, slots, elsewhere)

        share = portion._replace(most=portion.most and portion.most // max(len(by_lane), 1))
        wanted, crews = (with_messages, rooms, reach != "own", share), calendar.placement().crews
        calls = {lane: ReadNames(lane, scope(lane), unread[lane], some, *wanted) for lane, some in by_lane.items()}
        if len({crews[lane][0] for lane in calls}) <= FEW_NODES or calendar.page.is_upgrading:
            return await together(map(self.ask_crew, calls.values()))
        return await self._along_the_grid(ReadInLanes(calls[min(calls)], calls), list(calls), HOLDER_PATIENCE_S)

    def _unread(self, result: Result) -> dict[int, list[int]]:
        unread = defaultdict[int, list[int]](list)
        for window in result.coverage.unread_windows(self._calendar.settings):
            unread[window.lane].append(window.slot)
        return unread

    async def ask_crew(self, call: ReadNames, patience_s: float = HOLDER_PATIENCE_S) -> Excerpt:
        network = self._network
        crew = sorted(self._calendar.placement().crews[call.lane], key=network.is_down)
        nodes = dict.fromkeys((*crew, self._name))
        return await first_answer((partial(network.call, name, call) for name in nodes), patience_s)

    async def ask_crews(self, call: ReadNames, names: dict[int, list[str]], patience_s: float) -> list[Excerpt]:
        """Makes the call for each lane, with its `names`. If that takes many nodes, it is passed along the grid."""
        own = {lane: replace(call, lane=lane, names=some) for lane, some in names.items() if some != call.names}
        if len(names) > DIRECT_UP_TO:
            return await self._along_the_grid(ReadInLanes(call, own), list(names), patience_s)
        return await together(self.ask_crew(ReadInLanes(call, own).for_lane(lane), patience_s) for lane in names)

    async def _along_the_grid(self, asked: ReadInLanes, lanes: list[int], patience_s: float) -> list[Excerpt]:
        """In the lanes' order. A fixed patience would have the mates, and at last this node, repeat every slow read."""
        gathered = await self._lanes.ask(self._reading, asked, lanes)
        rest = await together(self.ask_crew(asked.for_lane(lane), patience_s) for lane in gathered.unanswered)
        found = gathered.value | dict(zip(gathered.unanswered, rest, strict=True))
        return [found[lane] for lane in lanes]

    async def _read_in_lane(self, asked: ReadInLanes, lane: int) -> dict[int, Excerpt]:
        return {lane: await self._read_names(asked.for_lane(lane))}

    async def _read_names(self, call: ReadNames) -> Excerpt:
        scope, names, last = call.scope, set(call.names), self._calendar.settings.slot(call.scope.read_through - 1)
        await self._calendar.require(lambda page: page.closed >= last, "the range is not closed")
        settings, aliases = self._calendar.settings, list[Alias]()
        slots = range(settings.first_alias_slot(scope.since), last + 1)
        sealed = await self._reader.aliases.table(call.lane, slots, call.unread)
        found, last_moves = _Gathering(call.portion), dict[str, float]()
        if call.with_messages:
            await self._gather_sealed(call, found)
        peeked = scope if call.with_messages else replace(scope, since=scope.end)
        open_slots = settings.slots_with(call.lane, scope.open.slots)
        for late in await together(self._reader.open.late(Window(call.lane, slot), peeked) for slot in open_slots):
            aliases += late.aliases
            for each in map(decode_presence, blobs.split(late.presences) if call.with_messages else ()):
                if each.user in names:
                    last_moves[each.user] = max(each.ts, last_moves.get(each.user, 0.0))
            theirs = [it for name in names if call.with_messages for it in messages_among(late.messages, name)]
            await found.add(Excerpt(theirs, [], _stamps_of(names, late.stamps)))
        table = NameTable.joined([sealed, NameTable(aliases)])
        wanted = await asyncio.to_thread(table.reports, names, call.both_ways)
        relays = list(map(packed_relays, wanted))
        return Excerpt(found.messages, plain(wanted), found.stamps, relays, found.excess, last_moves)

    async def _gather_sealed(self, call: ReadNames, gathering: _Gathering) -> None:
        settings, scope, names = self._calendar.settings, call.scope, frozenset(call.names)
        stretches = scope.stretches(settings)
        slots = range(min(each.start for each in stretches), settings.slot(scope.read_through - 1) + 1)
        found = await self._segments.sources_with(call.lane, Terms(names), slots, stretches, call.unread)
        sources = iter(merged(found, settings))

        async def read_on() -> None:
            for source in sources:
                async with self._room:
                    await gathering.add(await self._messages(source, names, call.rooms))

        await together(read_on() for _ in range(WINDOWS_AT_ONCE))

    async def _messages(self, source: Source, names: frozenset[str], rooms: tuple[str, ...] | None) -> Excerpt:
        """A table that a refresh has left in memory is ten times as quick to search as the sealed object."""

        def from_table(table: Table) -> list[bytes]:
            in_rooms = rooms is None or np.isin(table.room, stable_hashes(rooms))
            return table.records(np.flatnonzero(is_of(table, names) & in_rooms))

        def from_shards(shards: list[Loaded]) -> Excerpt:
            stamps = _stamps_of(names, (stamp for shard in shards for stamp in shard.stamps))
            return Excerpt([record for shard in shards for record in from_table(shard.table)], [], stamps)

        def from_object(blob: bytes) -> Excerpt:
            contents = unpack(blob, only)
            return Excerpt(contents.messages, [], _stamps_of(names, contents.stamps))

        if ready := self._tables.if_ready(source):
            return await asyncio.to_thread(lambda: from_shards(ready.tables()))
        only = Only(names, None if rooms is None else frozenset(rooms))
        return await asyncio.to_thread(from_object, await source.fetch(self._objects, only=only))


def _by_founding_names(table: Table) -> Table:
    """With one person for all who began under a name."""
    places = dict[str, int]()
    people = [places.setdefault(founding_name(name), len(places)) for name in table.names]
    return dataclasses.replace(table, names=list(places), user=np.array(people, np.int32)[table.user])


def _stamps_of(names: Set[str], stamps: Iterable[Stamp]) -> list[Stamp]:
    hashes = set(stable_hashes(names).tolist())
    return [each for each in stamps if each.name_hash in hashes]


def is_of(table: Table, people: Set[str]) -> NDArray[np.bool_]:
    """Which rows are these people's."""
    return np.array([name in people for name in table.names], np.bool_)[table.user]
