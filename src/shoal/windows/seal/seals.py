"""The ledger's entries for stored objects. The first seal of a window wins; only an erasure changes its records."""

import itertools
from collections.abc import Callable, Iterable, Sequence, Set
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from shoal.ledger.interface import Ledger
from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.seal.contents import digest_of, stored
from shoal.windows.settings import Window
from shoal.windows.store.interface import Copy

SEALS = "seal/"
MOST_LATE_RUNS = 64
MOST_SMALL_RECORDS = 500  # so few that fetching them is all waiting


class Stored(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Something that a lane's crew keeps. A node is a holder only after it has synced its copies."""

    lane: int
    holders: tuple[str, ...]

    @property
    def key(self) -> str:
        raise NotImplementedError

    @property
    def serial(self) -> int:
        raise NotImplementedError

    @property
    def copies(self) -> list[Copy]:
        raise NotImplementedError

    @property
    def is_small(self) -> bool:
        """Whether fetching it is known to be all waiting."""
        return False

    def retained(self, page: Page) -> list[Copy]:
        """Those of the copies that have not expired by a time which only this entry knows."""
        return self.copies


S = TypeVar("S", bound=Stored)


class LatePart(msgspec.Struct, frozen=True, array_like=True):
    """The object with a window's records of the earlier slots from `first` to `last`. `records` counts its messages."""

    first: int
    last: int
    records: int
    digest: str


class Seal(Stored, frozen=True, kw_only=True):
    """`owner` is the node that sealed the window. Without `own_records` it has a digest, but no main object.

    `late` has the earlier slots that its messages may belong to: each alone, or the first and last of a run.
    Those messages are in `parts`. A seal in the format of 0.2.0 has no parts, and all are in its main object.
    """

    slot: int
    owner: str
    records: int
    digest: str
    aliases: str | None = None
    late: tuple[int | tuple[int, int], ...] = ()
    late_alias: int | None = None
    parts: tuple[LatePart, ...] = ()
    alias_bytes: int = 0  # what its aliases take in a reader's memory
    erasure: int = 0  # the number of the last one that took records out of it

    @property
    def window(self) -> Window:
        return Window(self.lane, self.slot)

    @property
    def key(self) -> str:
        return _key(self.lane, self.slot)

    @property
    def serial(self) -> int:
        return self.slot

    @property
    def copies(self) -> list[Copy]:
        return self._copies(self.parts)

    def retained(self, page: Page) -> list[Copy]:
        copies = self._copies(part for part in self.parts if part.last >= page.floor)
        return [copy for copy in copies if copy.kind == "aliases" or self.slot >= page.floor]

    def _copies(self, parts: Iterable[LatePart]) -> list[Copy]:
        objects = (
            ("messages", self.digest if self.own_records else None),
            ("aliases", self.aliases),
            *(("late", part.digest) for part in parts),
        )
        return [Copy(kind, self.lane, self.slot, digest) for kind, digest in objects if digest]

    @property
    def is_small(self) -> bool:
        return self.records <= MOST_SMALL_RECORDS

    @property
    def own_records(self) -> int:
        """Those that are not in `parts`."""
        return self.records - sum(part.records for part in self.parts)

    @property
    def late_runs(self) -> list[range]:
        return [range(run, run + 1) if isinstance(run, int) else range(run[0], run[1] + 1) for run in self.late]

    def holds_late(self, slots: range) -> bool:
        """Whether it may hold a message of those slots."""
        return any(max(run.start, slots.start) < min(run.stop, slots.stop) for run in self.late_runs)

    def has_late_for(self, slots: range) -> bool:
        """Whether this later window holds a record that a result over those slots must read."""
        return self.holds_late(slots) or (self.late_alias is not None and self.late_alias < slots.stop)


def as_runs(slots: Sequence[int]) -> tuple[int | tuple[int, int], ...]:
    """Ascending slots, for `Seal.late`. The narrowest gaps are filled if need be, which only costs needless reading."""
    gaps = [place for place in range(1, len(slots)) if slots[place] > slots[place - 1] + 1]
    widest = sorted(gaps, key=lambda place: slots[place - 1] - slots[place])[: MOST_LATE_RUNS - 1]
    edges = itertools.pairwise([0, *sorted(widest), len(slots)] if slots else ())
    return tuple(slots[first] if stop == first + 1 else (slots[first], slots[stop - 1]) for first, stop in edges)


def _key(lane: int, slot: int) -> str:
    return f"{SEALS}{lane:05}/{max(slot, 0):012}"


async def change_holders(ledger: Ledger, item: S, change: Callable[[tuple[str, ...]], Sequence[str]]) -> S | None:
    """The entry after the change, or None if it is gone. One that has other objects by now is left as it is."""
    while entry := await ledger.get(item.key):
        current = msgspec.json.decode(entry.value, type=type(item))
        changed = replace(current, holders=tuple(change(current.holders)))
        if current.copies != item.copies:
            return current
        if changed == current or await ledger.swap(item.key, entry.revision, msgspec.json.encode(changed)):
            return changed
    return None


class Seals:
    """Reads and writes seals. It remembers those of this node's own lanes, whose holders may be out of date."""

    def __init__(self, ledger: Ledger, calendar: Calendar) -> None:
        self.known: dict[Window, Seal] = {}
        self._ledger, self._calendar = ledger, calendar

    async def get(self, window: Window) -> Seal | None:
        entry = await self._ledger.get(_key(*window))
        return entry and self.learn(msgspec.json.decode(entry.value, type=Seal))

    def learn(self, seal: Seal) -> Seal:
        """Returns what is known afterwards, since an answer from before an erasure may arrive after it."""
        if (known := self.known.get(seal.window)) and known.erasure > seal.erasure:
            return known
        self.known[seal.window] = seal
        return seal

    async def scan(self, lane: int, slots: range) -> list[Seal]:
        """As the ledger has them now."""
        entries = await self._ledger.scan(_key(lane, slots.start), _key(lane, slots.stop))
        return [msgspec.json.decode(entry.value, type=Seal) for entry in entries.values()]

    async def scan_all(self, lanes: int, slots: range) -> list[Seal]:
        """The same for every lane. Reads that are made together share their round trips to the ledger."""
        return [seal for seals in await together(self.scan(lane, slots) for lane in range(lanes)) for seal in seals]

    async def of_windows(self, windows: Set[Window]) -> list[Seal]:
        """Those that the ledger has now, in one read for each lane."""
        spans: dict[int, range] = {}
        for lane, slot in sorted(windows):
            spans[lane] = range(spans[lane].start if lane in spans else slot, slot + 1)
        scans = await together(self.scan(lane, slots) for lane, slots in spans.items())
        return [seal for found in scans for seal in found if seal.window in windows]

    async def catch_up(self, lane: int, slots: Sequence[int], afresh: bool = False) -> None:
        """Learns, in one read, whichever of these ascending slots are sealed."""
        if unknown := [slot for slot in slots if afresh or (lane, slot) not in self.known]:
            for seal in await self.scan(lane, range(unknown[0], unknown[-1] + 1)):
                self.learn(seal)

    async def catch_up_on(self, windows: Iterable[Window], afresh: bool = False) -> None:
        by_lane = itertools.groupby(sorted(windows), lambda window: window.lane)
        await together(self.catch_up(lane, [window.slot for window in some], afresh) for lane, some in by_lane)

    async def propose(self, seal: Seal) -> Seal | None:
        """The window's seal, which is a rival's if that came first."""
        if await self._ledger.swap(seal.key, 0, msgspec.json.encode(seal)):
            return self.learn(seal)
        return await self.get(seal.window)

    def of_unopened(self, window: Window) -> Seal:
        """A slot that closed without being opened is empty, and needs no entry."""
        owners = self._calendar.placement(window.slot).owners(window)
        digest = digest_of(stored(window, b""))
        return Seal(lane=window.lane, slot=window.slot, owner=owners[0], holders=owners, records=0, digest=digest)

    async def delete_below(self, lane: int, slot: int) -> None:
        await self._ledger.delete(_key(lane, 0), _key(lane, slot))
