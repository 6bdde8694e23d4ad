"""Lets a query count the late records that wait in windows that are still open.

Waiting for those windows to seal would cost most queries minutes, and refusing would starve them under a trickle of
late records. So the crew is asked as a sealer would ask it, by the same quorum, but is not fenced.
"""

import asyncio
from collections.abc import Iterable

import msgspec
import numpy as np

from shoal.native import blobs
from shoal.records.record import ALIAS_PREFIX, encode
from shoal.runtime.network import Call, Handlers, Network, Unavailable
from shoal.runtime.tasks import or_none, spawn
from shoal.windows.calendar import Calendar
from shoal.windows.save.crew import CrewMember, Testimony
from shoal.windows.seal.contents import Contents, unpack
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.seals import Seals
from shoal.windows.settings import Window


class OpenSlots(msgspec.Struct, frozen=True):
    """The slots that were open when a query was asked. A node that `roster` has replaced must not answer for them."""

    slots: tuple[int, ...] = ()
    roster: int = 0


class Peek(Call[Testimony | None]):
    """The window's records with `since <= ts < end`, and its earlier aliases, as one batch. None once it has closed."""

    traffic = "sealing"
    window: Window
    roster: int
    since: int
    end: int


def _wanted(parts: Iterable[bytes], call: Peek) -> bytes:
    """Of some blobs. Only the few records from before the call's end are looked at singly."""
    wanted = []
    for blob in parts:
        ts = np.frombuffer(blobs.times(blob), np.float64)
        if len(early := np.flatnonzero(ts < call.end)):
            records = blobs.split(blob)
            wanted += [records[row] for row in early if ts[row] >= call.since or records[row].startswith(ALIAS_PREFIX)]
    return b"".join(wanted)


def _by_kind(parts: Iterable[bytes]) -> Contents:
    return Contents.of(blobs.ordered(b"".join(parts)))


def late_among(objects: Iterable[bytes], call: Peek) -> Contents:
    """What the call would have got, from the objects that its window has since been sealed as."""
    parts = (
        b"".join([part.blob, *map(encode, (*part.aliases, *part.heard, *part.stamps))]) for part in map(unpack, objects)
    )
    return _by_kind([_wanted(parts, call)])


class OpenWindows:
    def __init__(self, calendar: Calendar, network: Network, member: CrewMember, seals: Seals) -> None:
        self.handlers: Handlers = {Peek: self._peek}
        self._calendar, self._network, self._member, self._seals = calendar, network, member, seals

    async def _peek(self, call: Peek) -> Testimony | None:
        await self._require_open(call)
        testimony = await self._member.testify(call.window)
        if call.window.slot <= self._calendar.page.closed or call.window in self._seals.known:
            return None  # its batches may have been dropped
        late = await asyncio.to_thread(_wanted, map(blobs.unlisted, testimony.batches), call)
        return Testimony([blobs.listed(late)], testimony.vouches)

    async def _require_open(self, call: Peek) -> None:
        await self._calendar.require(
            lambda page: page.roster >= call.roster and not page.unopened([call.window.slot]), "the slot is not open"
        )

    async def read(self, call: Peek) -> Contents | None:
        """Every such record that had been acknowledged. None if the window has closed, and has a seal to read."""
        await self._require_open(call)
        if call.window.slot <= self._calendar.page.closed:
            return None
        crew, heard = self._calendar.placement(call.window.slot).crews[call.window.lane], list[Testimony]()

        async def ask(name: str) -> list[Testimony | None]:
            return [await self._network.call(name, call)]

        for answer in asyncio.as_completed([spawn(or_none(ask(name))) for name in crew]):
            for testimony in await answer or ():
                if testimony is None:
                    return None
                heard.append(testimony)
            if Sealer.is_enough(heard, crew):
                return await asyncio.to_thread(
                    _by_kind, (blobs.unlisted(batch) for one in heard for batch in one.batches)
                )
        raise Unavailable(f"too few of {', '.join(crew)} can vouch for an open window")
