"""Answers a query of a few ordinary rooms on the node that was asked, from those rooms' records alone.

An analysis on every node takes about a hundred rounds, however few the messages are. Here each lane sends its records
of the rooms once, and one process counts and analyses them as a central run does. Any other query is left to the team.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Mapping, Set
from functools import partial

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from shoal.casework.service import Casework
from shoal.casework.survey import Survey
from shoal.collectives.team import Team
from shoal.detector.long_range import LONGEST_WHOLE_S
from shoal.identity.name_table import NameTable
from shoal.identity.people import unnamed_aliases
from shoal.native import blobs
from shoal.reading.clocks import OpenSample
from shoal.reading.lanes import LaneWork
from shoal.reading.objects import SavedMessages
from shoal.reading.scan import USUAL_RECORD_BYTES, Snapshot
from shoal.records.marks import mark_for
from shoal.records.question import Question
from shoal.records.record import Heard
from shoal.records.seconds import first_in_each_second
from shoal.records.stubs import Stubs
from shoal.records.table import Table
from shoal.refresh.lead.failures import CannotAnalyse
from shoal.refresh.result import CoveredWindow, Result
from shoal.refresh.service import Refresher
from shoal.refresh.work.examine import Holdings, examine
from shoal.refresh.work.plan import Job
from shoal.refresh.work.precedence import NICENESS
from shoal.refresh.work.stretches import MOST_LISTED_WINDOWS
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.tasks import LastAnswers
from shoal.search.counting import RangeNames
from shoal.search.people import SearchedPeople
from shoal.windows.erasures import Erased
from shoal.windows.rows import rows_of
from shoal.windows.seal.contents import stamps_beside
from shoal.windows.seal.open_windows import OpenSlots
from shoal.windows.seal.sources import Source
from shoal.windows.settings import Settings

MOST_BYTES = min(memory_limit() // 128, 100_000 * USUAL_RECORD_BYTES)  # of the records in and around the range
UNEVEN, USUAL = 8, 1.5  # times its even share of those, which one lane may have, and which each further one adds

_InRooms = tuple[bytes, bytes, Mapping[float, Set[str]]]


class GiveRooms(msgspec.Struct, array_like=True):
    snapshot: Snapshot
    rooms: tuple[str, ...]


class RelaysHeard(msgspec.Struct, array_like=True):
    """Which relays were heard in each slot. Most are heard in all, so a slot may list those that it `lacks` instead."""

    relays: set[str] = set()
    having: dict[float, set[str]] = {}
    lacks: dict[float, set[str]] = {}

    @classmethod
    def of(cls, parts: Iterable[Mapping[float, Set[str]]]) -> "RelaysHeard":
        heard = defaultdict[float, set[str]](set)
        for ts, some in (each for part in parts for each in part.items()):
            heard[ts] |= some
        relays = set[str]().union(*heard.values())
        having = {ts: some for ts, some in heard.items() if 2 * len(some) <= len(relays)}
        return cls(relays, having, {ts: relays - some for ts, some in heard.items() if ts not in having})

    def by_slot(self) -> dict[float, set[str]]:
        return self.having | {ts: self.relays - some for ts, some in self.lacks.items()}


class RoomRecords(msgspec.Struct, array_like=True):
    """Some lanes' records of the rooms: those that may count in the range, and those `nearby`.

    The names of some are `aliased`. The rest is as in `Holdings`. There is nothing unless they are all there, and few.
    """

    is_whole: bool = False
    own: list[bytes] = []
    nearby: list[bytes] = []
    aliased: set[str] = set()
    heard: RelaysHeard = msgspec.field(default_factory=RelaysHeard)
    windows: list[CoveredWindow] = []
    unnamed_aliases: int = 0
    presences: list[bytes] = []
    open_sample: OpenSample | None = None  # of the lanes that have any of them in an open window
    lanes: int = 1

    @property
    def nbytes(self) -> int:
        return sum(map(len, (*self.own, *self.nearby, *self.presences)))


class RoomQueries:
    """It keeps its last few answers, by a digest of all that they were made from."""

    def __init__(self, name: str, refresher: Refresher, casework: Casework) -> None:
        self._name, self._refresher, self._casework, self._scanner = name, refresher, casework, casework.scanner
        self._calendar = casework.scanner.keeper.calendar
        self._giving = self._scanner.lanes.serve(LaneWork(GiveRooms, RoomRecords, self._of_lane, self._merged))
        self._answers = LastAnswers[bytes]()

    def forget(self) -> None:
        self._answers.clear()

    async def answer(self, job: Job) -> Result | Job:
        """Or else the job for the team, which also measures what the late records in open windows show of clocks."""
        return await self._alone(job) or replace(job, measures_from=0)

    async def _alone(self, job: Job) -> Result | None:
        page, question, began = self._calendar.page, job.question, asyncio.get_running_loop().time()
        settings, scope = page.settings, job.looking_back(page).scope
        windows = len(settings.slots(scope.start, scope.end)) * settings.lanes
        if not question.rooms or job.gaps or scope.end - scope.start > LONGEST_WHOLE_S or windows > MOST_LISTED_WINDOWS:
            return None
        asked = GiveRooms(Snapshot(scope, job.links, page.erasure_step), question.rooms)
        found = await self._scanner.lanes.ask(self._giving, asked)
        if found.unanswered or not (records := found.value).is_whole:
            return None
        sample = records.open_sample
        if await asyncio.to_thread(sample.unmeasured, scope, settings) if sample else ():
            return None
        survey = Survey(
            self._calendar, self._casework.excerpts, replace(self._refresher.archive.head, clocks=job.clocks)
        )
        people = SearchedPeople(survey, scope, settings, allow_missing=True)
        names = await people.including(records.aliased)
        if people.are_unread:
            return None
        read_s, digest = (
            asyncio.get_running_loop().time() - began,
            await asyncio.to_thread(_digest, asked, records, names),
        )

        def is_current() -> bool:
            return self._calendar.page.erasure_step == page.erasure_step

        work = partial(_analysed, records, names, question, asked.snapshot, settings, self._calendar.erased)
        encoded = await self._answers.get(digest, partial(self._in_child, work), lambda _: is_current())
        if not is_current():
            raise RetryLater("somebody was erased during the query")
        result = msgspec.msgpack.decode(encoded, type=Result)
        assert result.cost
        result.cost = replace(result.cost, lead=self._name, seconds={"seal and read": read_s} | result.cost.seconds)
        result.cost.bytes["casework"] = result.cost.busiest_node_bytes = records.nbytes
        result.read_through, result.coverage.windows = job.read_through, sorted(records.windows, key=_in_order)
        return result

    async def _in_child(self, work: "partial[bytes]") -> bytes:
        try:
            return await self._refresher.pool.run(work, NICENESS["query"])
        except TaskFailed as error:
            raise CannotAnalyse(str(error)) from error

    async def _of_lane(self, asked: GiveRooms, lane: int) -> RoomRecords:
        scan, scope = await self._scanner.scan(asked.snapshot, lane), asked.snapshot.scope
        await scan.read_open()
        own, found = scan.settings.slots(scope.start, scope.end), RoomRecords(is_whole=True)
        most_bytes, late, heard = self._most_bytes(1), list[Source](), list[Mapping[float, Set[str]]]()

        def keep(some: list[Source], parts: list[_InRooms]) -> None:
            for source, (records, presences, relays) in zip(some, parts, strict=True):
                is_own = source.overlaps(own) or source in scan.open
                heard.extend([relays] * is_own)
                late.extend([source] * (source in scan.open and bool(records)))
                if found.nbytes <= most_bytes:
                    (found.own if is_own else found.nearby).append(records)
                    found.presences += [presences] * (is_own and bool(presences))

        await scan.take_in(sources := await scan.sources(scan.windows.stretches))
        await scan.read(sources, partial(_in_rooms, asked.rooms), keep)
        if found.nbytes > most_bytes:
            return RoomRecords()
        table = await scan.aliases()
        found.open_sample = await OpenSample.of(scan) if late else None
        if scan.windows.lacked:
            return RoomRecords()
        sealed = await self._refresher.reader.lane(
            lane, replace(scope, open=OpenSlots()), _unread, _unread, with_history=False
        )
        found.windows = [*sealed.windows, *scan.late.windows]
        heard += ({each.ts: {each.relay}} for late in scan.late.late for each in late.heard)
        found.heard = RelaysHeard.of(heard)
        found.unnamed_aliases = unnamed_aliases([*sealed.aliases, *scan.late.aliases], scope.start, scope.end)
        records = b"".join((*found.own, *found.nearby, *found.presences))
        found.aliased = await scan.steps.run_in_turn(partial(_aliased, records, table))
        is_whole = not sealed.alias_gaps and all(each.state != "missing" for each in found.windows)
        return found if is_whole else RoomRecords()

    def _most_bytes(self, lanes: int) -> float:
        """Of so many lanes. So the nodes on the way pass on little of what would in the end be too much."""
        return MOST_BYTES * min((UNEVEN + USUAL * (lanes - 1)) / self._calendar.settings.lanes, 1)

    def _merged(self, _: GiveRooms, parts: list[RoomRecords]) -> RoomRecords:
        nbytes, lanes = sum(each.nbytes for each in parts), sum(each.lanes for each in parts)
        is_whole = all(each.is_whole for each in parts) and nbytes <= self._most_bytes(lanes)
        return _joined(parts) if is_whole else RoomRecords()


async def _unread(_: Source) -> None:
    """For a reader that wants only a lane's coverage."""


def _in_order(window: CoveredWindow) -> tuple[int, int]:
    return window.start, window.lane


def _in_rooms(rooms: tuple[str, ...], objects: Iterable[SavedMessages]) -> list[_InRooms]:
    return [(first_in_each_second(e.records(e.in_rooms(rooms))), e.presences_in(rooms), e.relays_at) for e in objects]


def _aliased(blob: bytes, table: NameTable) -> set[str]:
    return table.names_with(np.unique(rows_of(blob)["name_hash"]))


def _joined(parts: list[RoomRecords]) -> RoomRecords:
    return RoomRecords(
        True,
        [blob for each in parts for blob in each.own if blob],
        [blob for each in parts for blob in each.nearby if blob],
        {name for each in parts for name in each.aliased},
        RelaysHeard.of(each.heard.by_slot() for each in parts),
        [window for each in parts for window in each.windows],
        sum(each.unnamed_aliases for each in parts),
        [blob for each in parts for blob in each.presences],
        OpenSample.joined([each.open_sample for each in parts if each.open_sample]),
        sum(each.lanes for each in parts),
    )


def _digest(asked: GiveRooms, records: RoomRecords, names: RangeNames) -> str:
    """The open windows' sizes are left out, since those change with every late record of any room."""
    sealed = sorted((each.start, each.lane, each.digest) for each in records.windows if each.state != "open")
    known = asked, sealed, sorted(map(repr, names.table.aliases)), repr(names.whole), records.unnamed_aliases
    saved = [sorted(each) for each in (records.own, records.nearby, records.presences)]
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode((known, saved)))


def _analysed(
    records: RoomRecords, names: RangeNames, question: Question, snapshot: Snapshot, settings: Settings, erased: Erased
) -> bytes:
    own, nearby = (blobs.ordered(b"".join(each)) for each in (records.own, records.nearby))
    table, others = Table.of_blob(own), Table.without_words(nearby)
    around = snapshot.scope.nearby(settings)._replace(
        stubs=[Stubs.of_table(others, stamps_beside(others))], whole=names.whole
    )
    holdings = Holdings(
        [erased.from_table(table)],
        names.table,
        [Heard(relay, ts) for ts, relays in records.heard.by_slot().items() for relay in relays],
        stamps_beside(table),
        around,
        records.windows,
        measures_from=None,
        unnamed_aliases=records.unnamed_aliases,
        presences=list(map(erased.from_blob, records.presences)),
    )
    result = examine(holdings, question, settings, Team.solo())
    assert result
    marks = table.relay_counts(np.arange(len(table)))[0]  # a relay with no message in the rooms is not unmeasured
    result.coverage.unmeasured = [each for each in result.coverage.unmeasured if mark_for(each) in marks]
    return msgspec.msgpack.encode(result)
