"""What a backup is told by a node: the ledger's entries, and the stored objects that those point at."""

import asyncio
import contextlib

import msgspec

from shoal.access.audit_parts import PARTS, Part
from shoal.casework.case_store import CASES, CasePointer
from shoal.erasure.withdrawn import WithdrawnEntries
from shoal.ledger.interface import Ledger
from shoal.refresh.archive.entries import HEAD, LONG_HEAD, Head, LongHead, Pointer, pointer_key
from shoal.refresh.groups.files import GROUPS, GroupFiles
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import paced, together
from shoal.windows.calendar import Calendar, Page, page_in
from shoal.windows.calendar.kept import KeptSlots
from shoal.windows.calendar.stretches import Stretch
from shoal.windows.erasure_keys import ERASURE_KEYS
from shoal.windows.save.lineage import LIVES
from shoal.windows.seal.manifests import FOLDED, MANIFESTS, Manifest, ManifestList
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.seals import SEALS, Seal, Seals, Stored
from shoal.windows.settings import Window
from shoal.windows.store.interface import Copy
from shoal.windows.store.lost import lost_seal

SEAL_PATIENCE_S = 20.0
_AFTER_SEALS, _LAST_KEY = SEALS.removesuffix("/") + "0", "\U0010ffff"


class Holding(msgspec.Struct):
    """The ledger's entry at `key` points at these objects, which a lane's crew keeps."""

    key: str
    lane: int
    holders: tuple[str, ...]
    copies: list[Copy]


class Snapshot(msgspec.Struct):
    """Entries, by key. Messages from before the slot `floor` had expired when they were read, but for those `held`.

    The `manifests` stand for the windows that have been folded.
    """

    entries: dict[str, bytes]
    holdings: list[Holding]
    floor: int
    now: float
    manifests: list[Manifest] = []
    held: tuple[Stretch, ...] = ()

    @property
    def kept(self) -> KeptSlots:
        return KeptSlots(self.floor, self.held)


async def of_ledger(ledger: Ledger, now: float) -> Snapshot:
    """All but the seals. The calendar, the tokens, and the pointers to results, cases and events are of one moment.

    Verdicts and webhooks are read before that moment, so they speak of no version that the backup lacks.
    """
    page = page_in(entries := await entries_but_seals(ledger))
    holdings = [_holding(item, page) async for item in paced(await stored_in(entries))]
    return Snapshot(entries, holdings, page.floor, now, held=page.held)


async def entries_but_seals(ledger: Ledger) -> dict[str, bytes]:
    found = await ledger.scan(_AFTER_SEALS, _LAST_KEY) | await ledger.scan("", SEALS)
    return {key: entry.value for key, entry in found.items() if not key.startswith((LIVES, MANIFESTS, FOLDED))}


async def stored_in(entries: dict[str, bytes]) -> list[Stored]:
    """Those of the entries that point at retained objects."""
    head = msgspec.json.decode(entries.get(HEAD, b"{}"), type=Head)
    long = msgspec.json.decode(entries.get(LONG_HEAD, b"{}"), type=LongHead)
    items, retained = list[Stored](), [(pointer_key(each.oldest), pointer_key(each.version)) for each in (head, long)]
    async for key, value in paced(entries.items()):
        if key.startswith(PARTS):
            items.append(msgspec.json.decode(value, type=Part))
        elif key == GROUPS:
            items.append(msgspec.json.decode(value, type=GroupFiles))
        elif key.startswith(CASES) and (pointer := msgspec.json.decode(value, type=CasePointer)).case:
            items += [pointer] if pointer.holders else []
        elif any(first <= key <= last for first, last in retained):
            items.append(msgspec.json.decode(value, type=Pointer))
    return items


async def of_withdrawals(ledger: Ledger, now: float) -> Snapshot:
    """Only the entries on tokens, certificates and erasures, with the keys to those."""
    entries, keys = (await WithdrawnEntries.read(ledger)).entries, await ledger.scan(ERASURE_KEYS, ERASURE_KEYS + "~")
    return Snapshot(entries | {key: entry.value for key, entry in keys.items()}, [], 0, now)


async def of_lane(calendar: Calendar, seals: Seals, sealer: Sealer, lane: int, closed: int, now: float) -> Snapshot:
    """The seal or the manifest of every retained window up to that slot.

    A window that cannot be sealed just now gets a seal whose object is lost.
    """

    async def seal_of(window: Window) -> Seal:
        with contextlib.suppress(RetryLater, TimeoutError):
            return await asyncio.wait_for(sealer.settled(window), SEAL_PATIENCE_S)
        return lost_seal(window)

    await calendar.require(lambda page: page.closed >= closed, "the slot is not closed")
    manifests, found = await seals.entries(lane, range(calendar.page.alias_floor, closed + 1))
    page, listed = await calendar.refresh(), ManifestList(manifests=tuple(manifests))
    retained, sealed = range(page.alias_floor, closed + 1), {seal.slot for seal in found}
    opened = (slot for gap in listed.gaps(retained) for slot in page.opened_in(gap.start, gap.stop))
    unsealed = [Window(lane, slot) for slot in page.settings.slots_with(lane, opened) if slot not in sealed]
    found = [seal for seal in found if seal.slot in retained] + await together(map(seal_of, unsealed))
    entries = {seal.key: msgspec.json.encode(seal) for seal in found}
    holdings = [_holding(seal, page) for seal in found]
    return Snapshot(entries, holdings, page.floor, now, listed.overlapping(retained), page.held)


def _holding(item: Stored, page: Page) -> Holding:
    return Holding(item.key, item.lane, item.holders, item.retained(page))
