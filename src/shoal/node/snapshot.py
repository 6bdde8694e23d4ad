"""What a backup is told by a node: the ledger's entries, and the stored objects that those point at."""

import msgspec

from shoal.ledger.interface import Ledger
from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.seals import SEALS, Seals, Stored
from shoal.windows.settings import Window
from shoal.windows.store.catalog import Catalog, SealCatalog
from shoal.windows.store.interface import Copy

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


async def of_ledger(ledger: Ledger, calendar: Calendar, catalogs: list[Catalog], now: float) -> Snapshot:
    """All but the seals. The calendar, the results and the tokens are of one moment.

    Verdicts and webhooks are read before that moment, so they speak of no version that the backup lacks.
    """
    found = await ledger.scan(_AFTER_SEALS, _LAST_KEY) | await ledger.scan("", SEALS)
    page = await calendar.refresh()
    snapshot = Snapshot({key: entry.value for key, entry in found.items()}, [], page.floor, now)
    for catalog in (each for each in catalogs if not isinstance(each, SealCatalog)):
        for items in await together(map(catalog.scan, range(page.settings.founding_lanes))):
            _add(snapshot, catalog, page, [item for item in items if item.key in found and item.holders])
    return snapshot


async def of_lane(calendar: Calendar, seals: Seals, sealer: Sealer, lane: int, closed: int, now: float) -> Snapshot:
    """The seal of every retained window up to that slot. A restored cluster would take one without for empty."""
    await calendar.require(lambda page: page.closed >= closed, "the slot is not closed")
    sealed = {seal.slot: seal for seal in await seals.scan(lane, range(calendar.page.alias_floor, closed + 1))}
    page = await calendar.refresh()
    slots = page.settings.slots_with(lane, page.opened_in(page.alias_floor, closed + 1))
    items: list[Stored] = [sealed.get(slot) or await sealer.settled(Window(lane, slot)) for slot in slots]
    _add(snapshot := Snapshot({}, [], page.floor, now), SealCatalog(calendar, seals), page, items)
    return snapshot


def _add(snapshot: Snapshot, catalog: Catalog, page: Page, items: list[Stored]) -> None:
    for item in items:
        snapshot.entries[item.key] = msgspec.json.encode(item)
        copies = [copy for copy in item.retained(page) if not catalog.has_expired(copy)]
        snapshot.holdings.append(Holding(item.key, item.lane, item.holders, copies))
