"""Lets a query count the late records that wait in windows that are still open.

Waiting for those windows to seal would cost most queries minutes, and refusing would starve them under a trickle of
late records. So the crew is asked as a sealer would ask it, by the same quorum, but is not fenced.
"""

import asyncio
from collections.abc import Iterable, Iterator
from itertools import chain

import msgspec

from shoal.records.record import Alias, Heard, Stamp, decode, encode
from shoal.runtime.network import Call, Handlers, Network, Unavailable
from shoal.runtime.tasks import or_none, spawn
from shoal.windows.calendar import Calendar
from shoal.windows.save.crew import CrewMember, Testimony, decode_batch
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


def _wanted(records: Iterable[bytes], call: Peek) -> Iterator[bytes]:
    for encoded in records:
        record = decode(encoded)
        if record.ts < call.end and (record.ts >= call.since or isinstance(record, Alias)):
            yield encoded


def _records_in(batches: Iterable[bytes]) -> Iterator[bytes]:
    return chain.from_iterable(map(decode_batch, batches))


def _by_kind(records: Iterable[bytes]) -> Contents:
    contents = Contents([], [], [], [])
    for encoded in sorted(set(records)):
        match record := decode(encoded):
            case Alias():
                contents.aliases.append(record)
            case Heard():
                contents.heard.append(record)
            case Stamp():
                contents.stamps.append(record)
            case _:
                contents.messages.append(encoded)
    return contents


def late_among(objects: Iterable[bytes], call: Peek) -> Contents:
    """What the call would have got, from the objects that its window has since been sealed as."""
    parts = (
        [*part.messages, *map(encode, (*part.aliases, *part.heard, *part.stamps))] for part in map(unpack, objects)
    )
    return _by_kind(_wanted(chain.from_iterable(parts), call))


class OpenWindows:
    def __init__(self, calendar: Calendar, network: Network, member: CrewMember, seals: Seals) -> None:
        self.handlers: Handlers = {Peek: self._peek}
        self._calendar, self._network, self._member, self._seals = calendar, network, member, seals

    async def _peek(self, call: Peek) -> Testimony | None:
        await self._require_open(call)
        testimony = await self._member.testify(call.window)
        if call.window.slot <= self._calendar.page.closed or call.window in self._seals.known:
            return None  # its batches may have been dropped
        late = await asyncio.to_thread(list, _wanted(_records_in(testimony.batches), call))
        return Testimony([msgspec.msgpack.encode(late)], testimony.vouches)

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
                return await asyncio.to_thread(_by_kind, _records_in(batch for one in heard for batch in one.batches))
        raise Unavailable(f"too few of {', '.join(crew)} can vouch for an open window")
