"""Lists each counted message of a range once, a lane at a time."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial
from typing import TypeVar

import msgspec
import zstandard
from msgspec.structs import asdict, replace

from shoal.collectives.team import Team
from shoal.identity.clocks import adopted
from shoal.identity.nearby import Nearby
from shoal.identity.people import counted
from shoal.identity.vote import ReadersVote
from shoal.records.marks import decode_with_mark
from shoal.records.question import Question
from shoal.records.record import Alias, Message, Stamp, decode_message, encode, stable_hashes
from shoal.records.seconds import first_in_each_second
from shoal.records.stubs import Stubs
from shoal.records.table import Table
from shoal.refresh.listing_memory import MOST_LISTING_BYTES, ListingMemory, Load
from shoal.refresh.work.reading import Reader, Reading, Scope, look_ahead
from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar
from shoal.windows.seal.contents import Contents, records_in
from shoal.windows.seal.shares import shares_of
from shoal.windows.seal.sources import Source
from shoal.windows.settings import Settings
from shoal.windows.store.objects import Objects

T = TypeVar("T")

LANES_AT_ONCE = 4  # compressed, these take less memory than the one that is being listed
FETCHES_AT_ONCE = 32
WAITING_COST = 2  # times the memory, since the messages of aliased names are made into a table too
MEASURED_FROM = 16  # a listing is measured unless it would fit with messages so many times as large as usual


async def survey(calendar: Calendar, objects: Objects, reader: Reader, scope: Scope) -> list[Reading[Source, Source]]:
    """Every lane's aliases, and the sources of its messages or their copies, all readable."""

    async def readable(source: Source) -> Source:
        await source.locate(objects)
        return source

    last = calendar.settings.slot(scope.read_through - 1)
    await calendar.require(lambda page: page.closed >= last, "the range is not closed")
    lanes = range(calendar.settings.lanes)
    return await together(reader.lane(lane, scope, readable, readable) for lane in lanes)


async def lines(
    settings: Settings,
    objects: Objects,
    scope: Scope,
    lanes: Sequence[Reading[Source, Source]],
    start: float,
    end: float,
    memory: ListingMemory,
) -> AsyncIterator[bytes]:
    """The scope's messages with `start <= ts < end`, as JSON Lines.

    Only a name in an alias can have a copy in another lane, so only those wait until every lane has been read.
    Where the lanes have grown, it goes by the fewest, so that no window is fetched for more than two.

    A range that may be too large is measured first, so that it is refused before any line is given. Records that
    the lead has not voted on yet need a pass of their own too, for a vote on the clocks like a query's.
    """
    aliases = [alias for lane in lanes for alias in lane.aliases]
    aliased = {name for alias in aliases for name in (alias.user, alias.same_as)}
    question, until = Question(scope.start, scope.end), look_ahead(scope.end, scope.read_through, settings)
    around = Nearby(scope.since, until, (), scope.clocks, scope.elsewhere)
    waiting, their_stamps, aliased_hashes = list[Message](), list[Stamp](), set(stable_hashes(aliased).tolist())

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

    def count(messages: list[Message], known: list[Alias], stamps: list[Stamp]) -> list[Message]:
        inside = Table.of([encode(each) for each in messages if scope.start <= each.ts < scope.end])
        outside = Stubs.of([encode(each) for each in messages if not scope.start <= each.ts < scope.end])
        nearby = around._replace(stubs=[outside], stamps=stamps)
        table = counted([inside], known, question, settings.alias_life, Team.solo(), nearby).table
        people = table.user.tolist()
        return [replace(table.message(row), user=table.names[person]) for row, person in enumerate(people)]

    def written(messages: list[Message]) -> bytes:
        return msgspec.json.Encoder().encode_lines(_listed(each) for each in messages if start <= each.ts < end)

    def of_lane(lane: int, blobs: list[bytes]) -> bytes:
        windows = windows_of(lane, blobs)
        messages = [decode_with_mark(record) for each in windows for record in each.messages]
        stamps = [stamp for each in windows for stamp in each.stamps]
        their_stamps.extend(each for each in stamps if each.name_hash in aliased_hashes)
        waiting.extend(each for each in messages if each.user in aliased)
        alone, rivals = _by_rivalry([each for each in messages if each.user not in aliased])
        return written(alone + count(rivals, [], stamps))

    def vote_on(tally: ReadersVote, lane: int, blobs: list[bytes]) -> None:
        windows = windows_of(lane, blobs)
        stamps = [stamp for each in windows for stamp in each.stamps]
        tally.add(lambda: [Stubs.of_blob(each.blob, []) for each in windows], stamps)

    def kept_of(lane: int, blobs: list[bytes]) -> int:
        records = (record for each in windows_of(lane, blobs) for record in each.messages)
        sizes = [len(record) for record in records if decode_message(record).user in aliased]
        return WAITING_COST * Load(len(sizes), sum(sizes)).memory

    def memory_for(lane: int, blobs: list[bytes]) -> int:
        nbytes = sum(map(zstandard.frame_content_size, blobs)) + sum(len(each.blob) for each in late_of[lane])
        return Load(records[lane], nbytes).memory

    records = {lane: sum(source.records for source in by_lane[lane]) for lane in cut.all}
    in_turn = partial(_lane_by_lane, objects, {lane: by_lane[lane] for lane in cut.all})
    memory.need(largest := Load.usual(max(records.values())).memory)
    kept = WAITING_COST * Load.usual(sum(records.values())).memory if aliased else 0
    if largest + kept > MOST_LISTING_BYTES // MEASURED_FROM:
        kept = 0
        async for each in in_turn():
            memory.need((largest := max(largest, memory_for(*each))) + kept)
            kept += await _in_thread(partial(kept_of, *each)) if aliased else 0
    memory.need(largest + kept)
    if any(lane.needs_vote for lane in lanes):
        tally = ReadersVote(around.spans)
        async for each in in_turn():
            memory.need(memory_for(*each) + kept)
            await _in_thread(partial(vote_on, tally, *each))
        found = tally.outvoted(settings.at(scope.end).horizon_s, scope.clocks)
        around = around._replace(clocks=adopted(scope.clocks, found)[0])
    async for each in in_turn():
        memory.need(memory_for(*each) + kept)
        yield await _in_thread(partial(of_lane, *each))
    yield await _in_thread(lambda: written(count(waiting, aliases, their_stamps)))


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


def _listed(message: Message) -> dict[str, object]:
    fields = asdict(message)
    fields.pop("mark", None)
    if not message.nick:
        del fields["nick"]
    return fields


def _by_rivalry(messages: list[Message]) -> tuple[list[Message], list[Message]]:
    """Those that share their id with no other, and the rest. Only the rest need a table, which is slow to make."""
    uses = Counter(each.id for each in messages)
    return [each for each in messages if uses[each.id] == 1], [each for each in messages if uses[each.id] > 1]
