"""Gives an admin whatever is left of a window that cannot be sealed, as lines that can be sent again."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator, Sequence
from functools import partial
from itertools import islice
from typing import cast

import msgspec
import numpy as np

from shoal.native import blobs
from shoal.records.marks import mark_for
from shoal.records.record import decode_message, decode_presence
from shoal.records.renewals import sent_by_relays
from shoal.records.reported import relays_of
from shoal.records.sightings import Sightings, names_by_mark
from shoal.runtime.network import Messenger, RetryLater
from shoal.runtime.tasks import few_at_a_time, or_none
from shoal.windows.calendar import Calendar, Page
from shoal.windows.save.crew import Fence, HeldWindows
from shoal.windows.seal.contents import Contents, digest_of, unpack
from shoal.windows.seal.seals import Seals
from shoal.windows.seal.sources import sources_in
from shoal.windows.seal.union import Union
from shoal.windows.settings import Settings, Window
from shoal.windows.store.interface import START, Bookmark, Copy, Disk
from shoal.windows.store.objects import Objects
from shoal.windows.store.strays import batches_in, objects_in

LINES_A_PIECE = 4096
ASKED_AT_ONCE = 16


async def holders_of_unproven(calendar: Calendar, network: Messenger, slots: range) -> dict[Window, list[str]]:
    """The crews that a recovered ledger has for these windows may not be those that took their records."""
    page, holders = calendar.page, defaultdict[Window, list[str]](list)

    async def ask(name: str) -> None:
        asking = network.call(name, HeldWindows())
        for window in await or_none(asking) or () if name in page.away else await asking:
            holders[window].append(name)

    if any(start < slots.stop and slots.start < stop for start, stop in page.unproven):
        await few_at_a_time(ask, calendar.urls, ASKED_AT_ONCE)
    return holders


async def lines_on_disk(disk: Disk, settings: Settings, first_slot: int) -> AsyncIterator[bytes]:
    """Pieces of JSON Lines, from a stopped node's batches, and from its objects of that slot and later ones."""
    copies = [copy for file in list(disk.copies().values()) for copy in await objects_in(disk, file)]
    by_window = defaultdict[Window, list[Copy]](list, {window: [] for window in disk.windows()})
    for copy in (each for each in copies if each.serial >= first_slot):
        by_window[Window(copy.lane, copy.serial)].append(copy)
    relays = set[str]()
    for window in sorted(by_window, key=lambda each: each.slot):
        union, after = Union(window, settings, disk.scratch), cast(Bookmark | None, START)
        try:
            while after:
                batches, _, after, _ = await disk.read(window, after)
                union.add(batches, frozenset())
            for copy in by_window[window]:
                if (stored := await disk.get(copy.digest)) and digest_of(stored) == copy.digest:
                    union.add(batches_in(stored), frozenset())
            packed = _objects_of(union)
        finally:
            union.close()
        for contents in map(unpack, packed):
            relays.update(each.relay for each in contents.heard)
            yield b"".join(lines_of(contents, relays, 0))


async def salvaged(
    window: Window,
    others: Sequence[str],
    calendar: Calendar,
    network: Messenger,
    disk: Disk,
    seals: Seals,
    objects: Objects,
) -> AsyncIterator[bytes]:
    """Pieces of JSON Lines, from the crew and these others. They may include records that were never acknowledged."""
    union = Union(window, calendar.settings, disk.scratch)
    try:
        await _gather(union, window, others, calendar, network)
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


async def _gather(union: Union, window: Window, others: Sequence[str], calendar: Calendar, network: Messenger) -> None:
    crew, known, has_answer = calendar.crew(window), frozenset[str](), False
    for name in dict.fromkeys((*crew, *others)):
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
    for alias in sent_by_relays(contents.aliases):
        for relay in relays_of(alias) or [""]:
            yield _line(relay, ts=alias.ts, user=alias.user, same_as=alias.same_as)
    relays = {mark: alike[0] for mark, alike in names_by_mark(names).items()}
    messages, sightings = contents.messages, Sightings.of_blob(contents.blob)
    for number, mark, ts in zip(sightings.owner.tolist(), sightings.mark.tolist(), sightings.ts.tolist(), strict=True):
        if ts >= oldest:
            it = decode_message(messages[number])
            rest = {"room": it.room, "text": it.text, "nick": it.nick, **it.facts.fields}
            yield _line(relays.get(mark, ""), user=it.sent_as, id=it.id, ts=ts, **rest)
    for each in map(decode_presence, blobs.split(contents.presences)):
        if each.ts >= oldest:
            yield _line(
                "", user=each.sent_as, id=each.id, ts=each.ts, room=each.room, kind=each.kind, **each.facts.fields
            )


def _line(relay: str, **fields: object) -> bytes:
    return msgspec.json.encode(fields | {"relay": relay} if relay else fields) + b"\n"
