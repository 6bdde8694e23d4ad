"""What a backup is told by a node: the ledger's entries, and the stored objects that those point at."""

import asyncio
import contextlib

import msgspec

from shoal.access import leavers
from shoal.access.audit_parts import PARTS, Part
from shoal.access.table import TABLE
from shoal.casework.case_store import CASES, CasePointer
from shoal.ledger.interface import Ledger
from shoal.refresh.archive.entries import HEAD, Head, Pointer, pointer_key
from shoal.refresh.groups.files import GROUPS, GroupFiles
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar, Page, page_in
from shoal.windows.erasures import ERASURES
from shoal.windows.save.lineage import LIVES
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.seals import SEALS, Seal, Seals, Stored
from shoal.windows.settings import Window
from shoal.windows.store.interface import Copy
from shoal.windows.store.lost import LOST

SEAL_PATIENCE_S = 20.0
WITHDRAWN_KEYS = TABLE, leavers.PREFIX, ERASURES
_AFTER_SEALS, _LAST_KEY = SEALS.removesuffix("/") + "0", "\U0010ffff"


class Holding(msgspec.Struct):
    """The ledger's entry at `key` points at these objects, which a lane's crew keeps."""

    key: str
    lane: int
    holders: tuple[str, ...]
    copies: list[Copy]


class Snapshot(msgspec.Struct):
    """Entries, by key. Messages from before the slot `floor` had expired when they were read."""

    entries: dict[str, bytes]
    holdings: list[Holding]
    floor: int
    now: float


async def of_ledger(ledger: Ledger, now: float) -> Snapshot:
    """All but the seals. The calendar, the tokens, and the pointers to results, cases and events are of one moment.

    Verdicts and webhooks are read before that moment, so they speak of no version that the backup lacks.
    """
    found = await ledger.scan(_AFTER_SEALS, _LAST_KEY) | await ledger.scan("", SEALS)
    entries = {key: entry.value for key, entry in found.items() if not key.startswith(LIVES)}
    page, head = page_in(entries), msgspec.json.decode(entries.get(HEAD, b"{}"), type=Head)
    items = list[Stored]()
    for key, value in entries.items():
        if key.startswith(PARTS):
            items.append(msgspec.json.decode(value, type=Part))
        elif key == GROUPS:
            items.append(msgspec.json.decode(value, type=GroupFiles))
        elif key.startswith(CASES) and (pointer := msgspec.json.decode(value, type=CasePointer)).case:
            items += [pointer] if pointer.holders else []
        elif pointer_key(head.oldest) <= key <= pointer_key(head.version):
            items.append(msgspec.json.decode(value, type=Pointer))
    return Snapshot(entries, [_holding(item, page) for item in items], page.floor, now)


async def of_withdrawals(ledger: Ledger, now: float) -> Snapshot:
    """Only the entries on tokens, certificates and erasures."""
    scans = await together(ledger.scan(prefix, prefix + "~") for prefix in WITHDRAWN_KEYS)
    return Snapshot({key: entry.value for scan in scans for key, entry in scan.items()}, [], 0, now)


async def of_lane(calendar: Calendar, seals: Seals, sealer: Sealer, lane: int, closed: int, now: float) -> Snapshot:
    """The seal of every retained window up to that slot. A restored cluster would take one without for empty.

    So a window that cannot be sealed just now gets a seal whose object is lost.
    """

    async def seal_of(slot: int) -> Seal:
        with contextlib.suppress(RetryLater, TimeoutError):
            return sealed.get(slot) or await asyncio.wait_for(sealer.settled(Window(lane, slot)), SEAL_PATIENCE_S)
        return Seal(lane=lane, slot=slot, owner="", holders=(), records=1, digest=LOST)

    await calendar.require(lambda page: page.closed >= closed, "the slot is not closed")
    sealed = {seal.slot: seal for seal in await seals.scan(lane, range(calendar.page.alias_floor, closed + 1))}
    page = await calendar.refresh()
    found = await together(map(seal_of, page.settings.slots_with(lane, page.opened_in(page.alias_floor, closed + 1))))
    entries = {seal.key: msgspec.json.encode(seal) for seal in found}
    return Snapshot(entries, [_holding(seal, page) for seal in found], page.floor, now)


def _holding(item: Stored, page: Page) -> Holding:
    return Holding(item.key, item.lane, item.holders, item.retained(page))
