"""A seal as clients see it, with times in place of slots."""

import msgspec

from shoal.runtime.tasks import or_none, paced, together
from shoal.windows.calendar import Page
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.settings import Settings, Window
from shoal.windows.store.lost import lost_seal


class LateObject(msgspec.Struct):
    """It has a window's late records with `from <= ts < to`, and expires with that time."""

    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    digest: str


class SealedWindow(msgspec.Struct):
    """`aliases` is the digest of its aliases' object, and `late` has the slots that its late records belong to.

    Those records are in the objects of `parts`, or under `digest` if the window has no parts.
    A window that has `only_late` records keeps no object under `digest`.
    That is all zeros if no node can give the manifest that has the seal.
    """

    lane: int
    start: int
    digest: str
    aliases: str | None
    holders: list[str]
    late: list[int]
    parts: list[LateObject] = []
    only_late: bool = False

    @classmethod
    def of(cls, seal: Seal, settings: Settings) -> "SealedWindow":
        window_s = settings.window_s
        late = [slot * window_s for run in seal.late_runs for slot in run]
        parts = [LateObject(part.first * window_s, (part.last + 1) * window_s, part.digest) for part in seal.parts]
        start, holders = seal.slot * window_s, list(seal.holders)
        return cls(seal.lane, start, seal.digest, seal.aliases, holders, late, parts, only_late=not seal.own_records)


async def listing_of(seals: Seals, page: Page, slots: range) -> bytes:
    """The sealed windows of these slots that hold records, lane by lane, as a JSON array."""

    async def add(found: list[Seal]) -> None:
        shown = [
            SealedWindow.of(seal, page.settings) async for seal in paced(found) if seal.slot in slots and seal.copies
        ]
        pieces.append(msgspec.json.encode(shown)[1:-1])

    pieces = list[bytes]()
    for manifests, unfolded in await together(seals.entries(lane, slots) for lane in range(page.settings.lanes)):
        for each in manifests:
            await add([seal for seal in unfolded if seal.slot < each.first])
            unfolded = [seal for seal in unfolded if seal.slot > each.first]
            opened = page.settings.slots_with(each.lane, page.opened_in(each.first, each.stop))
            await add(await or_none(seals.unfold(each)) or [lost_seal(Window(each.lane, slot)) for slot in opened])
        await add(unfolded)
    return b"[%b]" % b",".join(filter(None, pieces))
