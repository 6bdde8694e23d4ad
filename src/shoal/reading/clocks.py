"""Measures the clocks in the sealed windows that no refresh has read yet, a quarter of an hour at a time.

Each lane reads its own messages, and takes each name for a person. Large windows are sampled by key, which keeps a
message's copies together. The next refresh then measures the same time in full.

Late records in open windows keep changing, so no such pass waits for them. A search that meets some takes a small
`OpenSample`, and has their quarters measured with them only if that shows a wrong clock which its table lacks.
"""

from collections import OrderedDict
from collections.abc import Iterable, Sequence
from functools import partial
from itertools import chain

import msgspec
import numpy as np

from shoal.arrays import Array
from shoal.collectives.team import Team
from shoal.identity.clock_table import changes
from shoal.identity.clocks import Clocks, KnownClocks, Spans, mark_of
from shoal.identity.measuring import ClockReadings, FirstWord, SharedReadings
from shoal.identity.people import observe
from shoal.identity.votes import AlikeVotes, VoteTally
from shoal.reading.lanes import LaneWork
from shoal.reading.objects import SavedMessages, Sought
from shoal.reading.scan import USUAL_RECORD_BYTES, LaneScan, Scanner, Snapshot, keys_at
from shoal.reading.steps import COUNTED_RECORD
from shoal.records.caps import QUARTER_S
from shoal.records.question import Question
from shoal.records.table import Columns, Table
from shoal.refresh.work.examine import measuring
from shoal.refresh.work.scope import Scope, spans_of
from shoal.refresh.work.stretches import quarters_of, stretch_of
from shoal.runtime.tasks import LastAnswers
from shoal.windows.seal.contents import stamps_beside
from shoal.windows.seal.sources import Source
from shoal.windows.settings import Settings

MOST_SAMPLED = 16_000  # of a lane's records in and around a quarter
MOST_QUARTERS = 96  # the newest. More wait for a refresh only after an upgrade, or in a quick replay
MOST_KEPT_BYTES = 16 << 20  # of samples
MOST_OPEN_SAMPLED = 1_024  # of a lane's late records

_Packed = list[tuple[str, list[int], bytes]]


class MeasureClocks(msgspec.Struct, frozen=True):
    """In the times of the windows from `scope.measured_to` on, and in the spans that are `waiting` to be measured."""

    snapshot: Snapshot
    waiting: tuple[tuple[int, int], ...]


class QuarterReadings(msgspec.Struct, array_like=True):
    """What some lanes show of the clocks in one quarter, as in `ClockReadings`."""

    word: _Packed
    settled: _Packed
    close: _Packed
    relays: list[str]

    @classmethod
    def of(cls, word: FirstWord, shared: SharedReadings) -> "QuarterReadings":
        return cls(
            _packed(word), _packed([VoteTally.of_columns([shared.settled]).rows]), _packed(shared.close), shared.relays
        )

    @classmethod
    def joined(cls, parts: Sequence["QuarterReadings"]) -> "QuarterReadings":
        return parts[0] if len(parts) == 1 else cls.of(*_joined(parts))


def _packed(arrays: Iterable[Array]) -> _Packed:
    return [(each.dtype.str, list(each.shape), each.tobytes()) for each in arrays]


def _unpacked(packed: _Packed) -> list[Array]:
    return [np.frombuffer(data, dtype).reshape(shape) for dtype, shape, data in packed]


def _joined(parts: Sequence[QuarterReadings]) -> tuple[FirstWord, SharedReadings]:
    settled = VoteTally.joined([VoteTally(*_unpacked(each.settled)) for each in parts]).columns
    relays, close = {relay for each in parts for relay in each.relays}, (_unpacked(each.close) for each in parts)
    word = FirstWord.joined(_unpacked(each.word) for each in parts)
    return word, SharedReadings(settled, sorted(relays), AlikeVotes.joined(close))


Readings = dict[int, QuarterReadings]


def table_with(scope: Scope, readings: Readings, settings: Settings) -> Clocks:
    """The scope's table of wrong clocks, with what every lane's readings show."""
    clocks = scope.clocks
    for quarter in sorted(readings)[-MOST_QUARTERS:]:
        clocks = _table(clocks, readings[quarter], _times_of(quarter, scope), settings)
    return clocks


def _table(clocks: Clocks, readings: QuarterReadings, question: Question, settings: Settings) -> Clocks:
    word, shared = _joined([readings])
    return _new_readings(question, settings).table(clocks, word, Team.solo(), shared)


class OpenSample(msgspec.Struct, array_like=True):
    """The `readings` of some late records in open windows and of their copies, which lie in these `slots`.

    They are of the read's whole range.
    """

    readings: QuarterReadings
    slots: set[int]

    @classmethod
    async def of(cls, scan: LaneScan) -> "OpenSample":
        every = np.uint64(1 << (sum(each.records for each in scan.open) // MOST_OPEN_SAMPLED).bit_length())
        keys = [each.only(lambda keys: keys % every == 0) for each in keys_at(await scan.hits(Sought(), scan.open))]
        blob = b"".join([each async for each in scan.records_under(keys, scan.windows.stretches)])
        work = partial(cls._of_records, blob, scan.snapshot.scope, scan.settings)
        return await scan.steps.run_in_turn(work, COUNTED_RECORD * len(blob) // USUAL_RECORD_BYTES)

    @classmethod
    def _of_records(cls, blob: bytes, scope: Scope, settings: Settings) -> "OpenSample":
        slots = (Columns.of(blob).ts // settings.window_s).astype(np.int64)
        return cls(_readings(blob, set(), scope, settings), set(slots.tolist()))

    @classmethod
    def joined(cls, parts: Sequence["OpenSample"]) -> "OpenSample | None":
        slots = {slot for each in parts for slot in each.slots}
        return cls(QuarterReadings.joined([each.readings for each in parts]), slots) if parts else None

    def unmeasured(self, scope: Scope, settings: Settings) -> Spans:
        """Its slots in which it shows an error that the scope's table lacks."""
        known, window_s = KnownClocks(scope.clocks), settings.window_s
        shown = changes(scope.clocks, _table(scope.clocks, self.readings, Question(scope.start, scope.end), settings))

        def is_news(ts: int) -> bool:
            then = (each for each in shown if each.since <= ts < each.until)
            return not all(any(map(each.is_near, known.at_all(mark_of(each.relay), ts))) for each in then)

        return spans_of([slot for slot in sorted(self.slots) if is_news(max(slot * window_s, scope.start))], settings)


def _times_of(quarter: int, scope: Scope) -> Question:
    return Question(max(quarter * QUARTER_S, scope.start), min((quarter + 1) * QUARTER_S, scope.end))


def _new_readings(question: Question, settings: Settings, relays: Iterable[str] = ()) -> ClockReadings:
    return ClockReadings(measuring(question, question.start, settings), relays)


class LaneClocks:
    """It keeps each object's sample, since a quarter is measured again with each of its windows."""

    def __init__(self, scanner: Scanner) -> None:
        self._scanner, self._samples = scanner, OrderedDict[tuple[str, int], tuple[bytes, list[str]]]()
        self._readings = LastAnswers[QuarterReadings](32)
        self.work = scanner.lanes.serve(LaneWork(MeasureClocks, Readings, self._of_lane, _merged))

    def forget(self) -> None:
        self._samples.clear()

    async def _of_lane(self, asked: MeasureClocks, lane: int) -> Readings:
        scan, scope = await self._scanner.scan(asked.snapshot, lane), asked.snapshot.scope
        if scope.open.slots:
            await scan.read_open()
        window_s, retained = scan.settings.window_s, quarters_of(scope.start, scope.end)
        new = await scan.windows.sources(scan.windows.stretches, scope.measured_to // window_s)
        spans = *asked.waiting, *((each.first * window_s, (each.last + 1) * window_s) for each in new)
        quarters = sorted({quarter for span in spans for quarter in quarters_of(*span) if quarter in retained})
        return {quarter: await self._of_quarter(scan, quarter) for quarter in quarters[-MOST_QUARTERS:]}

    async def _of_quarter(self, scan: LaneScan, quarter: int) -> QuarterReadings:
        (scope, links, _), settings = msgspec.structs.astuple(scan.snapshot), scan.settings
        question = _times_of(quarter, scope)
        stretch = stretch_of(scope, question.start, question.end, links, settings)
        sources = await scan.sources(stretch.stretches(settings))
        key = question, stretch.nearby(settings).spans, frozenset(each.objects[0].digest for each in sources)
        return await self._readings.get(
            key, partial(self._measured, scan, stretch, sources), lambda _: not scan.windows.missing
        )

    async def _measured(self, scan: LaneScan, stretch: Scope, sources: list[Source]) -> QuarterReadings:
        every = 1 << (sum(each.records for each in sources) // MOST_SAMPLED).bit_length()
        samples = {key: self._samples[key] for each in sources if (key := _key(each, every)) in self._samples}

        def keep(some: list[Source], found: list[tuple[bytes, list[str]]]) -> None:
            samples.update((_key(source, every), sample) for source, sample in zip(some, found, strict=True))

        await scan.read([each for each in sources if _key(each, every) not in samples], partial(_sampled, every), keep)
        if scan.snapshot.erasure_step == self._scanner.keeper.calendar.page.erasure_step:
            self._samples.update(samples)
        while len(self._samples) > 1024 or sum(len(blob) for blob, _ in self._samples.values()) > MOST_KEPT_BYTES:
            self._samples.popitem(last=False)
        blob, relays = b"".join(blob for blob, _ in samples.values()), {r for _, some in samples.values() for r in some}
        work = COUNTED_RECORD * sum(each.records for each in sources) // every
        return await scan.steps.run_in_turn(partial(_readings, blob, relays, stretch, scan.settings), work)


def _key(source: Source, every: int) -> tuple[str, int]:
    return source.objects[0].digest, every


def _sampled(every: int, objects: Iterable[SavedMessages]) -> list[tuple[bytes, list[str]]]:
    return [
        (each.records(each.keys % np.uint64(every) == 0), list(chain(*each.relays_at.values()))) for each in objects
    ]


def _readings(blob: bytes, relays: set[str], stretch: Scope, settings: Settings) -> QuarterReadings:
    question, table = Question(stretch.start, stretch.end), Table.without_words(blob)
    readings, nearby = _new_readings(question, settings, relays), stretch.nearby(settings)
    observe([table], [], question, settings.alias_life, nearby._replace(stamps=stamps_beside(table)), readings)
    return QuarterReadings.of(readings.first_word, readings.whole())


def _merged(_: MeasureClocks, parts: list[Readings]) -> Readings:
    quarters = {quarter for part in parts for quarter in part}
    return {at: QuarterReadings.joined([part[at] for part in parts if at in part]) for at in quarters}
