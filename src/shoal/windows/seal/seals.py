"""The ledger's entries for stored objects. The first seal of a window wins; only an erasure changes its records."""

import asyncio
import bisect
import itertools
from collections import OrderedDict
from collections.abc import Callable, Iterable, Sequence, Set
from functools import partial, reduce
from operator import xor
from typing import Literal, NamedTuple, TypeVar

import msgspec
import xxhash
import zstandard
from msgspec.structs import force_setattr, replace

from shoal.ledger.interface import Ledger
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import Once, Signal, or_none, together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.calendar.stored import KEY
from shoal.windows.seal.contents import digest_of, stored
from shoal.windows.seal.manifests import (
    NOTHING_FOLDED,
    Manifest,
    ManifestList,
    change_list,
    foldable,
    read_list,
    read_stop,
    stop_key,
)
from shoal.windows.settings import Window
from shoal.windows.store.interface import LOST, Copy
from shoal.windows.store.objects import Objects

SEALS = "seal/"
MOST_LATE_RUNS = 64
MOST_SMALL_RECORDS = 500  # so few that fetching them is all waiting
MOST_UNFOLDED = 3_000  # seals of the manifests that were last opened
READ_AT_ONCE = 2_000
LOOSELY_S = 10.0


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
    before_erasure: tuple[str, int] | msgspec.UnsetType = msgspec.UNSET  # its digest and records until that one

    def __post_init__(self) -> None:
        if self.records and self.is_lost:  # releases up to 0.5.0 stored such a seal without aliases
            force_setattr(self, "aliases", LOST)

    @property
    def is_lost(self) -> bool:
        """Whether it stands for a seal that a backup could not get. The window may then have held anything."""
        return not self.owner and self.digest == LOST

    @property
    def window(self) -> Window:
        return Window(self.lane, self.slot)

    @property
    def key(self) -> str:
        return seal_key(self.lane, self.slot)

    @property
    def serial(self) -> int:
        return self.slot

    @property
    def copies(self) -> list[Copy]:
        return self._copies(self.parts)

    def retained(self, page: Page) -> list[Copy]:
        kept = page.kept
        copies = self._copies(part for part in self.parts if kept.has_any(part.first, part.last))
        return [copy for copy in copies if copy.kind != "messages" or kept.has_any(self.main_from, self.slot)]

    @property
    def main_from(self) -> int:
        """The earliest slot that a message of its main object may belong to."""
        return self.late_runs[0].start if self.late and not self.parts else self.slot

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
    def alias_fingerprint(self) -> int:
        """0 without aliases. That of many windows is the exclusive or of theirs."""
        return xxhash.xxh3_64_intdigest(f"{self.slot} {self.aliases}".encode()) >> 1 if self.aliases else 0

    @property
    def late_runs(self) -> list[range]:
        return [range(run, run + 1) if isinstance(run, int) else range(run[0], run[1] + 1) for run in self.late]

    def holds_late(self, slots: range) -> bool:
        """Whether it may hold a message of those slots."""
        return any(max(run.start, slots.start) < min(run.stop, slots.stop) for run in self.late_runs)

    def has_late_for(self, slots: range) -> bool:
        """Whether this later window may hold a record that a result over those slots must read."""
        return self.holds_late(slots) or (self.late_alias is not None and self.late_alias < slots.stop) or self.is_lost


def as_runs(slots: Sequence[int]) -> tuple[int | tuple[int, int], ...]:
    """Ascending slots, for `Seal.late`. The narrowest gaps are filled if need be, which only costs needless reading."""
    gaps = [place for place in range(1, len(slots)) if slots[place] > slots[place - 1] + 1]
    widest = sorted(gaps, key=lambda place: slots[place - 1] - slots[place])[: MOST_LATE_RUNS - 1]
    edges = itertools.pairwise([0, *sorted(widest), len(slots)] if slots else ())
    return tuple(slots[first] if stop == first + 1 else (slots[first], slots[stop - 1]) for first, stop in edges)


def seal_key(lane: int, slot: int) -> str:
    return f"{SEALS}{lane:05}/{max(slot, 0):012}"


def _spans(windows: Set[Window]) -> dict[int, range]:
    """By lane, the slots from its first window to its last."""
    spans: dict[int, range] = {}
    for lane, slot in sorted(windows):
        spans[lane] = range(spans[lane].start if lane in spans else slot, slot + 1)
    return spans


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


class _Folded(msgspec.Struct):
    """A manifest's object. The generation keeps its digest apart from that of an earlier try, which may be dropped."""

    format: Literal[1]
    generation: int
    seals: list[Seal]


def fold(seals: Sequence[Seal], slots: range, generation: int) -> tuple[Manifest, bytes]:
    """The manifest of one lane's seals in these slots, with no holders yet, and its object."""
    plain = msgspec.json.encode(_Folded(1, generation, [replace(seal, holders=()) for seal in seals]))
    blob, late_aliases = zstandard.compress(plain), (0 if seal.is_lost else seal.late_alias for seal in seals)
    manifest = Manifest(
        lane=seals[0].lane,
        first=slots.start,
        stop=slots.stop,
        generation=generation,
        digest=digest_of(blob),
        holders=(),
        records=sum(seal.records for seal in seals),
        objects=sum(bool(seal.own_records) + bool(seal.aliases) + len(seal.parts) for seal in seals),
        alias_bytes=sum(seal.alias_bytes for seal in seals),
        alias_fingerprint=reduce(xor, (seal.alias_fingerprint for seal in seals)),
        late=min((seal.late_runs[0].start for seal in seals if seal.late), default=None),
        late_alias=min((each for each in late_aliases if each is not None), default=None),
        erasure=max(seal.erasure for seal in seals),
    )
    return manifest, blob


def seals_in(blob: bytes, holders: tuple[str, ...]) -> list[Seal]:
    """Those of a manifest's object."""
    folded = msgspec.json.decode(zstandard.decompress(blob), type=_Folded)
    return [replace(seal, holders=holders) for seal in folded.seals]


class LaneHistory(NamedTuple):
    """A lane's opened and closed windows in some slots, oldest first: the folded, the other sealed, and the rest."""

    manifests: list[Manifest]
    seals: list[Seal]
    unsealed: list[int]


def unopened_digest(window: Window) -> str:
    return digest_of(stored(window, b""))


class Seals:
    """Reads and writes seals, folded or not.

    For the lanes that this node works on, it remembers the manifests, and in `known` the seals that are not folded.
    Their holders may be out of date. Whatever needs a manifest that cannot be read raises RetryLater.
    """

    def __init__(self, ledger: Ledger, calendar: Calendar, objects: Objects) -> None:
        self.known: dict[Window, Seal] = {}
        self.changed = Signal()
        self.is_lost: Callable[[Window], bool] = lambda _: False  # such a window gets no seal for now, so is not read
        self._ledger, self._calendar, self._objects = ledger, calendar, objects
        self._lists: dict[int, tuple[ManifestList, int]] = {}  # by lane, with its revision
        self._followed: dict[int, tuple[float, int]] = {}  # the loop's time and the erasure step of its last reading
        self._unfolded, self._unfolding = OrderedDict[Manifest, list[Seal]](), Once[Manifest, list[Seal]]()

    def listed(self, lane: int) -> ManifestList:
        """As this node last read it."""
        return self._lists[lane][0] if lane in self._lists else NOTHING_FOLDED

    def manifests(self, lane: int) -> Sequence[Manifest]:
        return self.listed(lane).manifests

    def is_sealed(self, window: Window) -> bool:
        """As far as this node knows."""
        return window in self.known or self.listed(window.lane).covering(window.slot) is not None

    def learn(self, seal: Seal) -> Seal:
        """Returns what is known afterwards, since an answer from before an erasure may arrive after it."""
        if (known := self.known.get(seal.window)) and known.erasure > seal.erasure:
            return known
        if seal != known and not self.listed(seal.lane).covering(seal.slot):
            self.known[seal.window] = seal
            self.changed.fire()
        return seal

    async def at_hand(self, window: Window) -> Seal | None:
        """Without asking the ledger whether a window has been sealed since."""
        if (manifest := self.listed(window.lane).covering(window.slot)) is None:
            return self.known.get(window)
        seals = await self.unfold(manifest)
        place = bisect.bisect_left(seals, window.slot, key=lambda seal: seal.slot)
        return seals[place] if place < len(seals) and seals[place].slot == window.slot else None

    async def all_at_hand(self, windows: Sequence[Window]) -> list[Seal]:
        """The same for many, in their order. Any whose manifest cannot be read are left out."""
        found = {window: self.known[window] for window in windows if window in self.known}
        for manifest in filter(None, dict.fromkeys(self.listed(lane).covering(slot) for lane, slot in windows)):
            found |= {seal.window: seal for seal in await or_none(self.unfold(manifest)) or ()}
        return [found[window] for window in windows if window in found]

    async def get(self, window: Window) -> Seal | None:
        """As the ledger has it now."""
        await self.catch_up(window.lane, [window.slot], afresh=True)
        return await self.at_hand(window)

    async def history(self, lane: int, slots: range, afresh: bool = False) -> LaneHistory:
        """It opens no manifest. Unless `afresh`, it asks the ledger only about windows not known to be sealed."""
        page = self._calendar.page
        slots = range(max(slots.start, page.alias_floor), min(slots.stop, page.closed + 1))

        def unfolded() -> list[int]:
            opened = (slot for gap in self.listed(lane).gaps(slots) for slot in page.opened_in(gap.start, gap.stop))
            return page.settings.slots_with(lane, opened)

        if afresh or lane not in self._lists:
            await self.follow(lane)
        await self.catch_up(lane, unfolded(), afresh)
        found = {slot: self.known.get(Window(lane, slot)) for slot in unfolded()}
        unsealed = [slot for slot, seal in found.items() if seal is None]
        return LaneHistory(self.listed(lane).overlapping(slots), list(filter(None, found.values())), unsealed)

    async def unfold(self, manifest: Manifest) -> list[Seal]:
        """Its seals, oldest first. If it has been merged or rewritten and is gone, its successor gives them."""
        if manifest in self._unfolded:
            self._unfolded.move_to_end(manifest)
            return self._unfolded[manifest]
        return await self._unfolding.run(manifest, partial(self._unfold, manifest))

    async def _unfold(self, manifest: Manifest) -> list[Seal]:
        try:
            blob = await self._objects.fetch(manifest.digest, manifest.holders, manifest.lane)
        except RetryLater:
            successor = (await self.follow(manifest.lane)).covering(manifest.first)
            if successor is None or successor.digest == manifest.digest:
                raise
            return [seal for seal in await self.unfold(successor) if seal.slot in manifest.slots]
        seals = self._unfolded[manifest] = seals_in(blob, manifest.holders)
        while len(self._unfolded) > 1 and sum(map(len, self._unfolded.values())) > MOST_UNFOLDED:
            self._unfolded.popitem(last=False)
        return seals

    async def scan(self, lane: int, slots: range) -> list[Seal]:
        """As the ledger has them now. They are not remembered."""
        manifests, seals = await self.entries(lane, slots)
        for manifest in manifests:
            seals += [seal for seal in await self.unfold(manifest) if seal.slot in slots]
        return sorted(seals, key=lambda seal: seal.slot)

    async def entries(self, lane: int, slots: range) -> tuple[list[Manifest], list[Seal]]:
        """The same, but with the manifests in place of their seals."""
        seals = await self._scan_unchecked(lane, slots)
        stop, revision = await read_stop(self._ledger, lane)
        if stop <= slots.start:
            return [], seals
        listed, read_at = self._lists.get(lane, (NOTHING_FOLDED, 0))
        if read_at < revision:
            listed, _ = await read_list(self._ledger, lane)
        return listed.overlapping(slots), [seal for seal in seals if not listed.covering(seal.slot)]

    async def _scan_unchecked(self, lane: int, slots: range) -> list[Seal]:
        """Some may be void, and some may have been folded. Only a list that is read afterwards can tell."""
        entries = await self._ledger.scan(seal_key(lane, slots.start), seal_key(lane, slots.stop))
        return [msgspec.json.decode(entry.value, type=Seal) for entry in entries.values()]

    async def of_windows(self, windows: Set[Window]) -> list[Seal]:
        """Those that the ledger has now, in one scan for each lane. Any whose manifest cannot be read are left out."""
        spans = _spans(windows)

        async def readable(lane: int) -> list[Seal]:
            manifests, seals = await self.entries(lane, spans[lane])
            for each in manifests:
                if any((lane, slot) in windows for slot in each.slots):
                    seals += await or_none(self.unfold(each)) or ()
            return sorted((seal for seal in seals if seal.window in windows), key=lambda seal: seal.slot)

        return [seal for found in await together(map(readable, spans)) for seal in found]

    async def unsealed(self, windows: Set[Window]) -> set[Window]:
        """Those that the ledger has no seal for now. It opens no manifest."""
        rest = set(windows)
        for manifests, seals in await together(itertools.starmap(self.entries, _spans(windows).items())):
            rest.difference_update(seal.window for seal in seals)
            rest.difference_update(Window(each.lane, slot) for each in manifests for slot in each.slots)
        return rest

    async def awaited(self, missing: Iterable[Window]) -> set[Window]:
        """Of windows that could not be read, all but those that an admin has written off."""
        windows, page = set(missing), self._calendar.page
        if marked := {window for window in windows if page.is_written_off(window.slot)}:
            windows -= await self.unsealed(marked)
            windows -= {seal.window for seal in await self.of_windows(marked & windows) if seal.is_lost}
        return windows

    async def catch_up(self, lane: int, slots: Sequence[int], afresh: bool = False) -> None:
        """Learns whichever of these ascending slots are sealed."""
        for first in range(0, len(slots), READ_AT_ONCE):
            some = slots[first : first + READ_AT_ONCE]
            if unknown := [slot for slot in some if afresh or not self._is_settled(Window(lane, slot))]:
                seals = await self._scan_unchecked(lane, range(unknown[0], unknown[-1] + 1))
                if unknown[0] < foldable(self._calendar.page).stop or not all(map(self._is_known, seals)):
                    await self.follow(lane)
                for seal in seals:
                    self.learn(seal)

    def _is_settled(self, window: Window) -> bool:
        return self.is_sealed(window) or self.is_lost(window)

    def _is_known(self, seal: Seal) -> bool:
        return (known := self.known.get(seal.window)) is not None and replace(known, holders=seal.holders) == seal

    async def catch_up_on(self, windows: Iterable[Window], afresh: bool = False) -> None:
        by_lane = itertools.groupby(sorted(windows), lambda window: window.lane)
        await together(self.catch_up(lane, [window.slot for window in some], afresh) for lane, some in by_lane)

    async def reread(self) -> None:
        """Reads all that is remembered again, as after a step of an erasure."""
        await self.catch_up_on(list(self.known), afresh=True)
        await together(map(self.follow, list(self._lists)))
        self._unfolded.clear()

    async def forget_the_old(self) -> None:
        """Forgets the seals that have expired or been folded, also in lanes that this node only once read."""
        floor = self._calendar.page.alias_floor
        for window in [window for window in self.known if window.slot < floor]:
            del self.known[window]
        await together(map(self.follow, sorted({window.lane for window in self.known})))

    async def follow(self, lane: int) -> ManifestList:
        """The lane's list as the ledger has it now, which is then remembered."""
        asked = asyncio.get_running_loop().time(), self._calendar.page.erasure_step
        _, revision = await read_stop(self._ledger, lane)
        if self._lists.setdefault(lane, (NOTHING_FOLDED, 0))[1] < revision:
            self._accept(lane, *await read_list(self._ledger, lane))
        self._followed[lane] = asked
        return self.listed(lane)

    async def follow_loosely(self, lanes: Iterable[int]) -> None:
        """Afterwards their lists are a few seconds old at most, and not from before an erasure's present step."""
        page, since = self._calendar.page, asyncio.get_running_loop().time() - LOOSELY_S
        followed = {lane: self._followed.get(lane, (since, 0)) for lane in lanes}
        await together(
            self.follow(lane) for lane, (at, step) in followed.items() if at <= since or step < page.erasure_step
        )

    async def change_list(self, lane: int, change: Callable[[ManifestList], ManifestList]) -> ManifestList:
        """Applies a change to the lane's newest list, and returns the outcome."""
        listed, revision = await change_list(self._ledger, lane, change)
        self._accept(lane, listed, revision)
        return listed

    def _accept(self, lane: int, listed: ManifestList, revision: int) -> None:
        before, read_at = self._lists.get(lane, (NOTHING_FOLDED, -1))
        if revision > read_at:
            self._lists[lane] = listed, revision
            newly = [gap for each in listed.manifests for gap in before.gaps(each.slots)]
            is_short = sum(map(len, newly)) < len(self.known)
            slots = itertools.chain(*newly) if is_short else [each.slot for each in self.known if each.lane == lane]
            for slot in filter(listed.covering, slots):
                self.known.pop(Window(lane, slot), None)
            self.changed.fire()

    async def propose(self, seal: Seal, erasure_step: int) -> Seal | None:
        """The window's seal, which is a rival's if that came first. Its records were gathered from that step on.

        A write that is conditional on the list that this node knows cannot be void, which saves a read.

        An erasure does not wait for a window that is written off, so no seal from before it may land there afterwards.
        It changes the list before it reads the seals, and a page that is newer than the list shows that it has begun.
        """
        value, (listed, revision) = msgspec.json.encode(seal), self._lists.get(seal.lane, (NOTHING_FOLDED, 0))
        calendar = self._calendar
        is_current = revision < calendar.revision and calendar.page.erasure_step == erasure_step
        may_be_sure = is_current and not listed.covering(seal.slot)
        if may_be_sure and await self._ledger.swap(seal.key, 0, value, None, {stop_key(seal.lane): revision}):
            return self.learn(seal)
        while True:
            if calendar.page.erasure_step != erasure_step and calendar.page.is_written_off(seal.slot):
                raise RetryLater("somebody has been erased since the window's records were gathered")
            is_written = await self._ledger.swap(seal.key, 0, value, None, {KEY: (seen := calendar.revision)})
            if (found := await self.get(seal.window)) or is_written:
                return found
            await calendar.refresh()
            if calendar.revision == seen:
                return None

    def of_unopened(self, window: Window) -> Seal:
        """A slot that closed without being opened is empty, and needs no entry."""
        owners = self._calendar.placement(window.slot).owners(window)
        digest = unopened_digest(window)
        return Seal(lane=window.lane, slot=window.slot, owner=owners[0], holders=owners, records=0, digest=digest)

    async def delete(self, lane: int, slots: range) -> None:
        """Removes the entries of windows that have been folded, or have expired."""
        await self._ledger.delete(seal_key(lane, slots.start), seal_key(lane, slots.stop))
