"""Gives an admin whatever is left of a window that cannot be sealed, as lines that can be sent again."""

import asyncio
from collections.abc import AsyncIterator, Iterator
from functools import partial
from itertools import islice

import msgspec

from shoal.records.record import decode_message
from shoal.records.reported import relays_of
from shoal.records.sightings import Sightings, names_by_mark
from shoal.runtime.network import Messenger, RetryLater
from shoal.runtime.tasks import or_none
from shoal.windows.calendar import Calendar
from shoal.windows.save.crew import Fence
from shoal.windows.seal.contents import Contents, unpack
from shoal.windows.seal.union import Union
from shoal.windows.settings import Window
from shoal.windows.store.interface import START, Bookmark, Disk

LINES_A_PIECE = 4096


async def salvaged(window: Window, calendar: Calendar, network: Messenger, disk: Disk) -> AsyncIterator[bytes]:
    """Pieces of JSON Lines, from every member that answers. They may include records that were never acknowledged."""
    union = Union(window, calendar.settings, disk.scratch)
    try:
        await _gather(union, window, calendar, network)
        objects = await asyncio.to_thread(_objects_of, union)
    finally:
        union.close()
    for stored in objects:
        lines = _lines(await asyncio.to_thread(unpack, stored), calendar.page.floor * calendar.settings.window_s)
        while piece := await asyncio.to_thread(b"".join, islice(lines, LINES_A_PIECE)):
            yield piece


async def _gather(union: Union, window: Window, calendar: Calendar, network: Messenger) -> None:
    crew, known, has_answer = calendar.crew(window), frozenset[str](), False
    for name in crew:
        after: Bookmark | None = START
        while after and (testimony := await or_none(network.call(name, Fence(window, known, after)))):
            kept = map(calendar.erased.from_batch, testimony.batches)
            known |= await asyncio.to_thread(partial(union.add, kept, known))
            after, has_answer = testimony.more, True
        if after is not None and after is not START:
            raise RetryLater(f"{name} broke off its answer")
    if not has_answer and not set(crew).issubset(calendar.page.away):  # the list of unsealed windows names those
        raise RetryLater(f"none of {', '.join(crew)} answered")


def _objects_of(union: Union) -> list[bytes]:
    """As a seal would have them, so that only one is ever unpacked at a time."""
    late = [union.pack_late(slots).stored for slots in union.late_stretches()]
    packed = union.pack()
    return [*filter(None, [packed.aliases]), *late, packed.main]


def _lines(contents: Contents, oldest: float) -> Iterator[bytes]:
    """One for each relay that is known to have sent a record. Messages from before `oldest` have expired."""
    for alias in contents.aliases:
        for relay in relays_of(alias) or [""]:
            yield _line(relay, ts=alias.ts, user=alias.user, same_as=alias.same_as)
    relays = {mark: names[0] for mark, names in names_by_mark(each.relay for each in contents.heard).items()}
    messages, sightings = contents.messages, Sightings.of_blob(contents.blob)
    for number, mark, ts in zip(sightings.owner.tolist(), sightings.mark.tolist(), sightings.ts.tolist(), strict=True):
        if ts >= oldest:
            yield _line(relays.get(mark, ""), **msgspec.structs.asdict(decode_message(messages[number])) | {"ts": ts})


def _line(relay: str, **fields: object) -> bytes:
    return msgspec.json.encode(fields | {"relay": relay} if relay else fields) + b"\n"
