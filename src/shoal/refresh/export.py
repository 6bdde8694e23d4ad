"""Lists each counted message of a range once, a lane at a time."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from functools import partial
from typing import TypeVar

import msgspec
import numpy as np

from shoal.collectives.team import Team
from shoal.identity.measuring import ClockReadings
from shoal.identity.name_table import NameTable
from shoal.identity.nearby import Nearby
from shoal.identity.people import counted, observe
from shoal.native.blobs import count as count_of
from shoal.native.blobs import split
from shoal.records.facts import Facts
from shoal.records.lifetime import Lifetime
from shoal.records.question import Question
from shoal.records.record import Alias, Message, Presence, decode_message, decode_presence, pooled_facts, stable_hashes
from shoal.records.seconds import first_in_each_second
from shoal.records.table import Table
from shoal.refresh.listing_memory import MOST_LISTING_BYTES, ListingMemory, Load
from shoal.refresh.old_aliases import OldAliasSearch
from shoal.refresh.work.examine import measuring
from shoal.refresh.work.reading import Reader, Reading
from shoal.refresh.work.scope import Scope
from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar
from shoal.windows.seal.contents import Contents, records_in, unpacked_size
from shoal.windows.seal.shares import shares_of
from shoal.windows.seal.sources import Source
from shoal.windows.settings import Settings
from shoal.windows.store.objects import Objects

T = TypeVar("T")

LANES_AT_ONCE = 4  # compressed, these take less memory than the one that is being listed
FETCHES_AT_ONCE = 32
PIECE_BYTES = 1 << 20  # of records that are decoded and written at once
MEASURED_FROM = 16  # a listing is measured unless it would fit with messages so many times as large as usual
_NOTHING = Contents(b"", [], [], [])
_encode_lines = msgspec.json.Encoder().encode_lines


async def survey(
    calendar: Calendar, objects: Objects, reader: Reader, old: OldAliasSearch, scope: Scope
) -> list[Reading[Source, Source]]:
    """The sources of every lane's messages or their copies, all readable, and the aliases that bear on them."""

    async def readable(source: Source) -> Source:
        await source.locate(objects)
        return source

    last = calendar.settings.slot(scope.read_through - 1)
    await calendar.require(lambda page: page.closed >= last, "the range is not closed")
    lanes = range(calendar.settings.lanes)
    found = await together(reader.lane(lane, scope, readable, readable, with_history=False) for lane in lanes)
    await old.complete(found, scope)
    return found


async def lines(
    settings: Settings,
    objects: Objects,
    scope: Scope,
    lanes: Sequence[Reading[Source, Source]],
    start: float,
    end: float,
    memory: ListingMemory,
    with_facts: bool = False,
) -> AsyncIterator[bytes]:
    """The scope's messages with `start <= ts < end`, as JSON Lines. Joins and parts come only `with_facts`.

    Only a name in an alias can have a copy in another lane, so only those wait until every lane has been read.
    Where the lanes have grown, it goes by the fewest, so that no window is fetched for more than two.

    A range that may be too large is measured first, so that it is refused before any line is given. Records that
    the lead has not reviewed yet need a pass of their own too, to measure the clocks as a query does.
    """
    aliases = await _in_thread(lambda: NameTable.joined([lane.names for lane in lanes]).reports(None))
    aliased = {name for alias in aliases for name in (alias.user, alias.same_as)}
    question, around = Question(scope.start, scope.end), scope.nearby(settings)
    aliased_hashes, waiting = stable_hashes(aliased), list[Contents]()
    readings = ClockReadings(measuring(question, scope.start, settings))

    sources = [source for lane in lanes for source in lane.nearby + lane.parts]
    cut = settings.lanes_in(min((source.slot for source in sources), default=settings.slot(scope.start)))
    by_lane, late_of = defaultdict[int, list[Source]](list), defaultdict[int, list[Contents]](list)
    for source in sources:
        for number in settings.lanes_in(source.slot).overlapping(source.lane, cut):
            by_lane[number].append(source)
    for late in (late for lane in lanes for late in lane.late):
        for number, share in shares_of(late, cut.of).items():
            late_of[number].append(share)

    def windows_of(lane: int, blobs: list[bytes]) -> list[Contents]:
        windows = (shares_of(Contents.of(first_in_each_second(records_in(blob))), cut.of) for blob in blobs)
        return [*(each[lane] for each in windows if lane in each), *late_of[lane]]

    def parted(lane: int, blobs: list[bytes]) -> tuple[Contents, Contents]:
        """The lane's records under names in no alias, and under the others. All joins and parts are with the first."""
        windows = windows_of(lane, blobs)
        whole = Contents(b"".join(each.blob for each in windows), [], [], [s for each in windows for s in each.stamps])
        shares = (
            shares_of(whole, lambda names: np.isin(names, aliased_hashes).astype(np.int64)) if aliased else {0: whole}
        )
        presences = b"".join(each.presences for each in windows if with_facts)
        return shares.get(0, _NOTHING)._replace(presences=presences), shares.get(1, _NOTHING)

    def arguments(parts: Sequence[Contents], known: list[Alias]) -> tuple[list[Table], list[Alias], Question, Lifetime]:
        return [Table.without_words(each.blob) for each in parts], known, question, settings.alias_life

    def nearby(parts: Sequence[Contents]) -> Nearby:
        return around._replace(stamps=[stamp for each in parts for stamp in each.stamps])

    def written(parts: Sequence[Contents], known: list[Alias]) -> Iterator[bytes]:
        table = counted(*arguments(parts, known), Team.solo(), nearby(parts)).table
        listed = np.flatnonzero((table.ts >= start) & (table.ts < end))
        facts = pooled_facts(record for part in parts if with_facts for record in part.messages)
        ends = np.cumsum(table.sizes[listed], dtype=np.int64)
        for rows in np.split(listed, np.flatnonzero(np.diff(ends // PIECE_BYTES)) + 1):
            people = map(table.names.__getitem__, table.user[rows].tolist())
            said = zip(map(decode_message, table.records(rows)), people, table.ts[rows].tolist(), strict=True)
            yield _encode_lines(
                _listed(it, who, ts) | _counted(facts[it.essence]) if with_facts else _listed(it, who, ts)
                for it, who, ts in said
            )
        yield _encode_lines(_comings_and_goings(b"".join(each.presences for each in parts), start, end))

    def of_lane(lane: int, blobs: list[bytes]) -> Iterator[bytes]:
        plain, rest = parted(lane, blobs)
        waiting.append(rest)
        yield from written([plain], [])

    def measure(lane: int, blobs: list[bytes]) -> None:
        plain, rest = parted(lane, blobs)
        waiting.append(rest)
        observe(*arguments([plain], []), nearby([plain]), readings)

    def kept_of(lane: int, blobs: list[bytes]) -> int:
        blob = parted(lane, blobs)[1].blob
        return Load(count_of([blob]), len(blob)).waiting_memory

    def memory_for(lane: int, blobs: list[bytes]) -> int:
        nbytes = sum(map(unpacked_size, blobs)) + sum(len(each.blob) for each in late_of[lane])
        return Load(records[lane], nbytes).memory

    records = {lane: sum(source.records for source in by_lane[lane]) for lane in cut.all}
    in_turn = partial(_lane_by_lane, objects, {lane: by_lane[lane] for lane in cut.all})
    memory.need(largest := Load.usual(max(records.values())).memory)
    kept = Load.usual(sum(records.values())).waiting_memory if aliased else 0
    if largest + kept > MOST_LISTING_BYTES // MEASURED_FROM:
        kept = 0
        async for each in in_turn():
            memory.need((largest := max(largest, memory_for(*each))) + kept)
            kept += await _in_thread(partial(kept_of, *each)) if aliased else 0
    memory.need(largest + kept)
    if any(lane.is_unmeasured for lane in lanes):
        async for each in in_turn():
            memory.need(memory_for(*each) + kept)
            await _in_thread(partial(measure, *each))
        await _in_thread(lambda: observe(*arguments(waiting, aliases), nearby(waiting), readings))
        clocks = await _in_thread(lambda: readings.table(scope.clocks, readings.first_word, Team.solo()))
        around = around._replace(clocks=clocks, is_measured=False)
        waiting.clear()
    async for each in in_turn():
        memory.need(memory_for(*each) + kept)
        async for piece in _made_in_thread(of_lane(*each)):
            yield piece
    async for piece in _made_in_thread(written(waiting, aliases)):
        yield piece


async def _made_in_thread(pieces: Iterator[bytes]) -> AsyncIterator[bytes]:
    while (piece := await _in_thread(lambda: next(pieces, None))) is not None:
        yield piece


async def _in_thread(work: Callable[[], T]) -> T:
    """A thread cannot be stopped, so a listing that is cancelled keeps its room until the thread has ended."""
    working = asyncio.ensure_future(asyncio.to_thread(work))
    try:
        return await asyncio.shield(working)
    finally:
        await asyncio.wait([working])


async def _lane_by_lane(objects: Objects, by_lane: dict[int, list[Source]]) -> AsyncIterator[tuple[int, list[bytes]]]:
    """Each lane's sealed objects. One by one, they would each cost a round trip, which may be to another region."""
    room, lanes = asyncio.Semaphore(FETCHES_AT_ONCE), list(by_lane)

    async def fetch(source: Source) -> bytes:
        async with room:
            return await source.fetch(objects)

    for first in range(0, len(lanes), LANES_AT_ONCE):
        some = lanes[first : first + LANES_AT_ONCE]
        for each in zip(some, await together(together(map(fetch, by_lane[lane])) for lane in some), strict=True):
            yield each


def _comings_and_goings(presences: bytes, start: float, end: float) -> Iterator[dict[str, object]]:
    """Each is under the name that it was sent with, at the earliest time of its copies."""
    copies = defaultdict[tuple[str, str, str, str], list[Presence]](list)
    for it in map(decode_presence, split(presences)):
        copies[it.user, it.id, it.room, it.kind].append(it)
    for (user, id_, room, kind), some in copies.items():
        if start <= (ts := min(it.ts for it in some)) < end:
            facts = _counted(Facts.united(it.facts for it in some))
            yield {"user": user, "id": id_, "ts": ts, "room": room, "kind": kind, **facts}


def _counted(facts: Facts) -> dict[str, object]:
    """A listing is an export, so it has only the number of the tags."""
    return msgspec.structs.replace(facts, tags=()).fields | ({"tag_count": len(facts.tags)} if facts.tags else {})


def _listed(message: Message, person: str, ts: float) -> dict[str, object]:
    fields: dict[str, object] = {"user": person, "id": message.id, "ts": ts, "room": message.room, "text": message.text}
    if nick := message.nick:
        fields["nick"] = nick
    return fields
