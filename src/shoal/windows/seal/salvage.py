"""Gives an admin whatever is left of a window that cannot be sealed, as lines that can be sent again."""

import asyncio
from collections.abc import AsyncIterator, Iterator
from functools import partial
from itertools import islice

import msgspec
import numpy as np

from shoal.records.marks import mark_for
from shoal.records.record import decode_message
from shoal.records.reported import relays_of
from shoal.records.sightings import Sightings, names_by_mark
from shoal.runtime.network import Messenger, RetryLater
from shoal.runtime.tasks import or_none
from shoal.windows.calendar import Calendar, Page
from shoal.windows.save.crew import Fence
from shoal.windows.seal.contents import Contents, unpack
from shoal.windows.seal.seals import Seals
from shoal.windows.seal.sources import sources_in
from shoal.windows.seal.union import Union
from shoal.windows.settings import Window
from shoal.windows.store.interface import START, Bookmark, Disk
from shoal.windows.store.objects import Objects

LINES_A_PIECE = 4096


async def salvaged(
    window: Window, calendar: Calendar, network: Messenger, disk: Disk, seals: Seals, objects: Objects
) -> AsyncIterator[bytes]:
    """Pieces of JSON Lines, from every member that answers. They may include records that were never acknowledged."""
    union = Union(window, calendar.settings, disk.scratch)
    try:
        await _gather(union, window, calendar, network)
        packed = await asyncio.to_thread(_objects_of, union)
    finally:
        union.close()
    relays = set[str]()
    for stored in packed:
        contents = await asyncio.to_thread(unpack, stored)
        relays.update(each.relay for each in contents.heard)
        await _add_sealed_names(relays, Sightings.of_blob(contents.blob), window, calendar.page, seals, objects)
        lines = lines_of(contents, relays, calendar.page.kept.run_from(window.slot).start * calendar.settings.window_s)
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


async def _add_sealed_names(
    relays: set[str], sightings: Sightings, window: Window, page: Page, seals: Seals, objects: Objects
) -> None:
    """A late record's relay is not named again if an earlier window has named it for the same slot."""

    def unnamed_slots() -> set[int]:
        is_named = np.isin(sightings.mark, [mark_for(None), *map(mark_for, relays)])
        return set(np.unique(sightings.ts[~is_named] // page.settings.window_s).astype(int).tolist())

    if not (slots := range(max(min(wanted := unnamed_slots(), default=window.slot), page.kept.oldest), window.slot)):
        return
    manifests, earlier, _ = await seals.history(window.lane, slots)
    for manifest in manifests:
        earlier += await or_none(seals.unfold(manifest)) or ()
    for source in (source for seal in earlier for source in sources_in(seal, slots, page.settings)):
        if not wanted.isdisjoint(range(source.first, source.last + 1)) and (
            stored := await or_none(source.fetch(objects))
        ):
            relays.update(each.relay for each in (await asyncio.to_thread(unpack, stored)).heard)
            wanted = unnamed_slots()


def _objects_of(union: Union) -> list[bytes]:
    """As a seal would have them, so that only one is ever unpacked at a time."""
    late = [union.pack_late(slots).stored for slots in union.late_stretches()]
    packed = union.pack()
    return [*filter(None, [packed.aliases]), *late, packed.main]


def lines_of(contents: Contents, names: set[str], oldest: float) -> Iterator[bytes]:
    """One for each relay that is known to have sent a record. Messages from before `oldest` have expired."""
    for alias in contents.aliases:
        for relay in relays_of(alias) or [""]:
            yield _line(relay, ts=alias.ts, user=alias.user, same_as=alias.same_as)
    relays = {mark: alike[0] for mark, alike in names_by_mark(names).items()}
    messages, sightings = contents.messages, Sightings.of_blob(contents.blob)
    for number, mark, ts in zip(sightings.owner.tolist(), sightings.mark.tolist(), sightings.ts.tolist(), strict=True):
        if ts >= oldest:
            yield _line(relays.get(mark, ""), **msgspec.structs.asdict(decode_message(messages[number])) | {"ts": ts})


def _line(relay: str, **fields: object) -> bytes:
    return msgspec.json.encode(fields | {"relay": relay} if relay else fields) + b"\n"
