"""Keeps each seat's hours as derived files, on its node and on the two that would fill the seat in its place."""

import asyncio
from collections.abc import Sequence

import numpy as np

from shoal import __version__
from shoal.collectives import codec
from shoal.refresh.long.hour import NAME_HASHES
from shoal.runtime.network import Call, Handlers, Messenger
from shoal.runtime.tasks import or_none, spawn
from shoal.windows.calendar import Calendar
from shoal.windows.derived import DerivedFiles, DerivedKind, DerivedName, OpenedFile, key_of
from shoal.windows.erasures import number_at
from shoal.windows.settings import CREW_SIZE

HOUR, SUMS = "hour1", "sums1"
MAKER = key_of([__version__, codec.FORMAT.hex()])  # another release may sum up, or encode, otherwise
STEP_DIGITS = 8  # a file's key begins with the erasure step at which it was made
MATE_PATIENCE_S = 5.0


class FetchHour(Call[list[bytes]]):
    """The file's sections, or none."""

    traffic = "summaries"

    name: DerivedName


class KeepHour(Call[bool]):
    traffic = "summaries"

    name: DerivedName
    erasure_step: int
    sections: list[bytes]


class HourFiles:
    """A name's `lane` is the number of the seat, and its `key` stands for all that the hour was made from."""

    def __init__(self, name: str, calendar: Calendar, network: Messenger, derived: DerivedFiles) -> None:
        self._name, self._calendar, self._network, self._derived = name, calendar, network, derived
        self.handlers: Handlers = {FetchHour: self._fetch, KeepHour: self._keep}
        self.folder = derived.folder
        for kind in HOUR, SUMS:
            derived.kinds[kind] = DerivedKind(lambda name, page: name.first < page.floor, self._has_nobody_erased)

    async def find(self, name: DerivedName, erasure_step: int) -> list[bytes]:
        """The hour's sections, from this disk or a mate's. None of them if it has to be made."""
        if sections := await self._fetch(FetchHour(name)):
            return sections
        for mate in self._mates(name.lane):
            if theirs := await or_none(self._network.call(mate, FetchHour(name))):
                await self._keep(KeepHour(name, erasure_step, theirs))
                return theirs
        return []

    async def keep(self, name: DerivedName, erasure_step: int, sections: list[bytes]) -> None:
        """It waits a little for the mates, or a slow link would have every hour of a range queue in memory."""
        call = KeepHour(name, erasure_step, sections)
        sending = [spawn(self._network.call(mate, call)) for mate in self._mates(name.lane)]
        await self._keep(call)
        if sending:
            await asyncio.wait(sending, timeout=MATE_PATIENCE_S)

    async def sums_of(self, seat: int) -> OpenedFile | None:
        """What the seat's last pass on this node left, so that the next need send only what has changed."""
        names = [each for each in self._derived.held(SUMS, seat) if each.key.endswith(MAKER)]
        return next(iter((await self._derived.opened(names)).values()), None)

    async def keep_sums(self, seat: int, slots: range, erasure_step: int, sums: bytes) -> None:
        await or_none(self._derived.remove(*self._derived.held(SUMS, seat)))
        await self._keep(KeepHour(DerivedName(SUMS, seat, slots[0], slots[-1], MAKER), erasure_step, [sums]))

    def _mates(self, seat: int) -> Sequence[str]:
        layout, away = self._calendar.placement(), self._calendar.page.away
        ring = list(layout.ring_from(layout.names[seat % len(layout.names)]))[:CREW_SIZE]
        return [name for name in ring if name != self._name and name not in away and not self._network.is_down(name)]

    async def _fetch(self, call: FetchHour) -> list[bytes]:
        for held in self._derived.held(HOUR, call.name.lane):
            if held._replace(key=held.key[STEP_DIGITS:]) == call.name:
                return await self._derived.read(held) or []
        return []

    async def _keep(self, call: KeepHour) -> bool:
        name = call.name._replace(key=f"{call.erasure_step:0{STEP_DIGITS}x}{call.name.key}")
        await self._derived.write(name, call.sections)
        return True

    async def _has_nobody_erased(self, name: DerivedName) -> bool:
        """An erasure spares the hours that have none of its names. One from before it cannot be written any more."""
        made_at, step = int(name.key[:STEP_DIGITS], 16), self._calendar.page.erasure_step
        if made_at >= step:
            return True
        since = [each for each in self._calendar.erased.each if each.last_step > made_at]
        if name.kind == SUMS or len(since) < number_at(step) - number_at(made_at):
            return False
        if (found := await self._derived.peek(name, [NAME_HASHES])) is None:
            return False
        theirs = np.array([hashed for each in since for hashed in (each.founder, *each.names)], np.uint64)
        return not np.isin(theirs, np.frombuffer(found[0], np.uint64)).any()
