"""What a node reads and keeps for its seat in a long result. The seat's process asks for one thing at a time."""

from functools import partial
from typing import NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from shoal.identity.name_table import NameTable
from shoal.refresh.long.summaries import HourFiles
from shoal.refresh.work.checkpoints import lanes_with_names_of
from shoal.refresh.work.handover import SeatReading
from shoal.refresh.work.patience import MISSING_AFTER_S
from shoal.refresh.work.plan import Plan
from shoal.refresh.work.query_reading import AskStretch, AskSurvey, QueryReading
from shoal.refresh.work.reading import Reader
from shoal.refresh.work.stretches import RangeSurvey
from shoal.refresh.work.tables import Tables
from shoal.runtime.mapped import Mapped, MemoryFile
from shoal.runtime.tasks import few_at_a_time, or_none
from shoal.windows.derived import DerivedName
from shoal.windows.seal.seals import Seal
from shoal.windows.seal.second_opinion import CanRead
from shoal.windows.seal.sources import Source
from shoal.windows.settings import Window

DOUBTED_AT_ONCE = 256


class AskSeals(NamedTuple):
    """For the seals of a lane's opened windows that the range may read, and the windows whose seals are lost."""

    lane: int


class AskToPassOver(NamedTuple):
    """From now on, nothing is read from these windows."""

    lost: frozenset[Window]


class AskHour(NamedTuple):
    name: DerivedName


class AskToKeep(NamedTuple):
    name: DerivedName
    sections: list[bytes]


class AskSums(NamedTuple):
    """For the file with the last pass's sums, or None, and a file in memory for this pass's. They may be 100 MB."""


class AskToKeepSums(NamedTuple):
    slots: range
    sums: Mapped[NDArray[np.uint8]]


class AskSource(NamedTuple):
    """For its stored records, or None."""

    source: Source


class AskFolder(NamedTuple):
    """For one on the node's disk in which to spill, or None."""


_FileAsk = AskHour | AskToKeep | AskSums | AskToKeepSums | AskFolder
LongAsk = AskSurvey | AskStretch | AskSeals | AskToPassOver | AskSource | _FileAsk


class LongReading(QueryReading):
    """An hour that has to be counted is read as a stretch of a query is."""

    def __init__(
        self, reader: Reader, tables: Tables, plan: Plan, lanes: list[int], files: HourFiles, seat: int
    ) -> None:
        super().__init__(reader, tables, plan, lanes, lambda _: None)
        self._files, self._seat = files, seat

    async def answer(self, ask: LongAsk) -> object:
        match ask:
            case AskSeals(lane):
                return await self._every_seal(lane)
            case AskToPassOver(lost):
                self._lost |= lost
            case AskHour(name):
                return await self._files.find(name, self._plan.job.erasure_step)
            case AskToKeep(name, sections):
                await self._files.keep(name, self._plan.job.erasure_step, sections)
            case AskSums():
                self._sums = await self._files.sums_of(self._seat), MemoryFile()  # both must stay open
                return self._sums
            case AskToKeepSums(slots, sums):
                await self._files.keep_sums(
                    self._seat, slots, self._plan.job.erasure_step, cast(bytes, sums.read().data)
                )
            case AskFolder():
                return await self._files.folder()
            case AskSource(source):
                return await or_none(source.fetch(self._reader.objects))
            case _:
                return await super().answer(ask)
        return None

    async def _every_seal(self, lane: int) -> tuple[list[Seal], list[Window]]:
        reader, scope, page = self._reader, self._plan.job.scope, self._reader.calendar.page
        slots = range(
            min(each.start for each in scope.stretches(page.settings)), page.settings.slot(scope.read_through)
        )
        manifests, seals, unknown = await reader.seals.history(lane, slots)
        for manifest in manifests:
            if (unfolded := await or_none(reader.seals.unfold(manifest))) is None:
                unknown += page.settings.slots_with(lane, page.opened_in(manifest.first, manifest.stop))
            seals += unfolded or ()

        async def settle(window: Window) -> Seal | Window:
            question, attempt = CanRead(window, with_messages=True), partial(reader.sealer.settled, window)
            return await reader.patience.unless_lost(question, MISSING_AFTER_S, attempt) or window

        found = await few_at_a_time(settle, (Window(lane, slot) for slot in unknown if slot in slots), DOUBTED_AT_ONCE)
        seals += (each for each in found if isinstance(each, Seal))
        return [e for e in seals if e.slot in slots and e.records], [e for e in found if isinstance(e, Window)]

    async def _stored(self, source: Source) -> bytes:
        """Nothing for a large one. The seat asks for each by itself, so that the node never holds a whole hour."""
        if source.is_small:
            return await super()._stored(source)
        await source.locate(self._reader.objects)
        return b""

    async def _survey(self, lane: int) -> tuple[RangeSurvey, int]:
        """The hours need no cutting, and the seat surveys the seals itself."""
        return RangeSurvey(), 0

    async def _shared(self, lane: int) -> SeatReading:
        """It lists every window whose aliases are lost, since the hour that has it may not be read."""
        scope, settings, reading = self._plan.job.scope, self._reader.calendar.settings, SeatReading()
        slots = range(settings.first_alias_slot(scope.since), settings.slot(scope.read_through))
        for its_lane, its_slots in lanes_with_names_of(lane, settings.slot(scope.end - 1), slots, settings).items():
            unread = [each.slot for each in self._lost if each.lane == its_lane]
            table, gaps = await self._reader.aliases.unless_lost(its_lane, its_slots, unread)
            reading.history = NameTable.joined([reading.history, table])
            reading.alias_gaps += gaps
        return reading
