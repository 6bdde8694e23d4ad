"""Case files, and segments of the log of decisions. Each is an object on a lane's crew that never expires.

A pointer is written before its object, and is only ever marked as forgotten, never deleted. So repair can tell of any
copy on a disk whether it is wanted.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import partial
from itertools import pairwise
from typing import TypeVar

import msgspec
import zstandard
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.casework.case import CaseFile, KeptCase
from shoal.casework.case_json import case_from, case_in_pieces
from shoal.casework.erasing import case_without
from shoal.casework.member_list import MemberList
from shoal.casework.unkept import UnkeptCases
from shoal.casework.verdicts.entries import LogSegment, decode_segment
from shoal.ledger.calls import ENTRIES_FOR_A_CALL
from shoal.ledger.encrypted import KeyLacked
from shoal.ledger.interface import Ledger
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import in_thread_if_large, or_none, together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.erasures import STEPS, Erased
from shoal.windows.save.rerouting import writable_layout
from shoal.windows.seal.contents import digest_of
from shoal.windows.seal.seals import Stored
from shoal.windows.store.catalog import FoundEntries
from shoal.windows.store.interface import Copy
from shoal.windows.store.lost import LOST
from shoal.windows.store.objects import Objects

T = TypeVar("T")

CASES, COUNTER = "case/", "cases"
KIND, MEMBER_LIST_KIND = "case", "members"
SEGMENT = "the log of decisions"  # in place of a group and of a list's id
UNFINISHED_S = 120  # a pointer that has had no holder for this long was left by a node that failed
REREAD_S = 30.0


class CasePointer(Stored, frozen=True, kw_only=True):
    """It has no `case` once it is forgotten, and no holders until its object is stored.

    With a `member_list`, its object is a segment of the log of decisions, or else an earlier release's list of that id,
    whose `case` only says of which group and range.
    """

    number: int
    digest: str
    case: KeptCase | None = None
    member_list: str | UnsetType = UNSET

    @property
    def key(self) -> str:
        return _key(self.lane, self.number)

    @property
    def is_segment(self) -> bool:
        return self.member_list == SEGMENT

    @property
    def serial(self) -> int:
        return self.number

    @property
    def copies(self) -> list[Copy]:
        return [Copy(MEMBER_LIST_KIND if self.member_list else KIND, self.lane, self.number, self.digest)]

    def retained(self, page: Page) -> list[Copy]:
        return self.copies if self.case else []


_decode_pointer = msgspec.json.Decoder(CasePointer).decode


def _lane_key(lane: int) -> str:
    return f"{CASES}{lane:05}/"


def _key(lane: int, number: int) -> str:
    return f"{_lane_key(lane)}{number:012}"


async def _last_number(ledger: Ledger) -> int:
    return int(last.value) if (last := await ledger.get(COUNTER)) else 0


async def _pointers(ledger: Ledger, prefix: str) -> list[CasePointer]:
    entries = await ledger.scan(prefix, prefix + "~")
    values = [entry.value for entry in entries.values()]
    return await in_thread_if_large(sum(map(len, values)), lambda: [_decode_pointer(value) for value in values])


def cases_among(pointers: Iterable[CasePointer]) -> list[tuple[CasePointer, KeptCase]]:
    """Those that are kept, with the newest range first. A made group's with messages stands for the one without."""
    kept = [(each, each.case) for each in pointers if each.case and each.holders and not each.member_list]
    outdone = {case.group for _, case in kept if case.made and case.messages is not None}
    kept = [(each, case) for each, case in kept if case.messages is not None or case.group not in outdone]
    return sorted(kept, key=lambda pair: (pair[1].end, pair[0].number), reverse=True)


class CaseStore:
    def __init__(self, ledger: Ledger, calendar: Calendar, objects: Objects) -> None:
        self._ledger, self._calendar, self._objects = ledger, calendar, objects
        self.unkept = UnkeptCases(ledger)
        self._numbers, self._numbered_through = defaultdict[str, set[int]](set), 0  # of each group's pointers

    @property
    def erasures_ended(self) -> int:
        return self._calendar.page.erasure_step // STEPS

    async def listed(self, groups: Collection[str] | None = None) -> list[tuple[CasePointer, KeptCase]]:
        return cases_among(each for each, _ in await self.with_member_lists(groups))

    async def with_member_lists(self, groups: Collection[str] | None = None) -> list[tuple[CasePointer, KeptCase]]:
        """The cases and earlier releases' lists of every group, or of those with these ids."""
        pointers = await (_pointers(self._ledger, CASES) if groups is None else self._pointers_of(groups))
        return [(each, each.case) for each in pointers if each.case and each.holders and not each.is_segment]

    async def group_ids(self) -> list[str]:
        """Of all that have cases, and maybe of some that have had."""
        await self._pointers_of(())
        return [id for id, numbers in self._numbers.items() if numbers]

    async def _pointers_of(self, groups: Collection[str]) -> list[CasePointer]:
        """A number never passes to another group, so only new numbers are looked through."""
        last = await _last_number(self._ledger)
        for each in await self._numbered(range(self._numbered_through + 1, last + 1), last):
            if each.case:
                self._numbers[each.case.group].add(each.number)
        self._numbered_through = max(self._numbered_through, last)
        pointers = await self._numbered({number for id in groups for number in self._numbers.get(id, ())}, last)
        for id in (
            self._numbers.keys() & groups if (gone := {each.number for each in pointers if not each.case}) else ()
        ):
            self._numbers[id] = self._numbers[id] - gone
        return pointers

    async def last_number(self) -> int:
        return await _last_number(self._ledger)

    async def numbered(self, numbers: Collection[int]) -> list[CasePointer]:
        return await self._numbered(numbers, await self.last_number()) if numbers else []

    async def _numbered(self, numbers: Collection[int], last: int) -> list[CasePointer]:
        if numbers and last <= ENTRIES_FOR_A_CALL * len(numbers):
            return [each for each in await _pointers(self._ledger, CASES) if each.number in numbers]
        lanes = self._calendar.settings.founding_lanes
        entries = await together(self._ledger.get(_key(number % lanes, number)) for number in numbers)
        return [_decode_pointer(entry.value) for entry in entries if entry]

    async def read(self, pointer: CasePointer) -> CaseFile:
        return await self._read(pointer, case_from)

    async def read_member_list(self, pointer: CasePointer) -> MemberList:
        return await self._read(pointer, msgspec.json.Decoder(MemberList).decode)

    async def _read(self, pointer: CasePointer, decode: Callable[[bytes], T]) -> T:
        blob = await self._objects.fetch(pointer.digest, pointer.holders, pointer.lane)
        return await asyncio.to_thread(lambda: decode(zstandard.decompress(blob)))

    async def add(self, case: CaseFile, ended: int, ids: Collection[str], basis: Basis) -> None:
        """Unless the last case of the same result has all that this one has. Returns once two nodes have synced it.

        Of the nodes that add one case at once, the last to finish sees every copy, and leaves only the first.
        `ids` are all those that the group has had.
        """
        before = await self._oldest_first(ids, basis)
        if before and (last := await or_none(self.read(before[-1]))) and not case.adds_to(last):
            return
        await self._store(await self._reserve(KeptCase.of(case)), partial(case_without, case), ended)
        known = {each.number for each in before}
        for sooner, later in pairwise(
            each for each in await self._oldest_first(ids, basis) if each.number not in known
        ):
            if not (await self.read(later)).adds_to(await self.read(sooner)):
                await self.forget_one(later)

    async def add_member_list(self, member_list: MemberList, summary: KeptCase, ended: int) -> None:
        """Returns once two nodes have synced it."""
        await self._store(await self._reserve(summary, member_list.id), member_list.without, ended)

    async def add_segment(self, segment: LogSegment, ended: int, now: int) -> int:
        """With the next two, it implements `SegmentStore`."""
        pointer = await self._reserve(KeptCase(SEGMENT, None, 0, 0, (), now, 0, None, ()), SEGMENT)
        await self._store(pointer, segment.without, ended)
        return pointer.number

    async def read_segment(self, number: int) -> LogSegment | None:
        pointers = [each for each in await self.numbered([number]) if each.digest != LOST]
        return await self._read(pointers[0], decode_segment) if pointers else None

    async def forget_segment(self, number: int) -> None:
        await together(map(self.forget_one, await self.numbered([number])))

    async def _oldest_first(self, ids: Collection[str], basis: Basis) -> list[CasePointer]:
        alike = (each for each, kept in await self.listed(ids) if kept.is_of(basis))
        return sorted(alike, key=lambda each: each.number)

    async def _store(
        self, pointer: CasePointer, without: Callable[[Erased], CaseFile | MemberList | LogSegment | None], ended: int
    ) -> None:
        page = await self._calendar.refresh()  # an erasure that this does not show will find the pointer
        if (left := await asyncio.to_thread(without, self._calendar.erased.since(ended))) is None:
            await self.forget_one(pointer)
            return
        blob = await asyncio.to_thread(packed_case, left, pointer.number)
        summary = KeptCase.of(left) if isinstance(left, CaseFile) else pointer.case
        if not await self._change(pointer, lambda now: replace(now, digest=digest_of(blob), case=summary)):
            raise RetryLater("the case was given up while it was being stored")
        pointer = replace(pointer, digest=digest_of(blob))
        crew = writable_layout(self._calendar).crews[pointer.lane]
        holders = await self._objects.store([(pointer.copies[0], blob)], crew, made_at=page.erasure_step)
        if not await self._change(pointer, lambda now: replace(now, holders=holders)):
            raise RetryLater("the case was given up while it was being stored")

    async def forget(self, groups: Sequence[str], through: float = math.inf) -> list[int]:
        """Returns the numbers of their cases and member lists. Those after the number `through` stay."""
        pointers = [each for each in await self._pointers_of(groups) if each.number <= through]
        await together(map(self.forget_one, pointers))
        return [each.number for each in pointers]

    async def give_up_unfinished(self, now: float) -> None:
        for each in await _pointers(self._ledger, CASES):
            if each.case and not each.holders and now - each.case.kept_at > UNFINISHED_S:
                await self._change(each, lambda stored: stored if stored.holders else replace(stored, case=None))

    async def _reserve(self, summary: KeptCase, member_list: str | UnsetType = UNSET) -> CasePointer:
        while True:
            last = await self._ledger.get(COUNTER)
            number = int(last.value) + 1 if last else 1
            lane = number % self._calendar.settings.founding_lanes
            pointer = CasePointer(
                lane=lane, holders=(), number=number, digest="", case=summary, member_list=member_list
            )
            also = {pointer.key: msgspec.json.encode(pointer)}
            if await self._ledger.swap(COUNTER, last.revision if last else 0, b"%d" % number, also):
                return pointer

    async def forget_one(self, pointer: CasePointer) -> None:
        await self._change(pointer, lambda now: replace(now, case=None))

    async def _change(self, pointer: CasePointer, change: Callable[[CasePointer], CasePointer]) -> bool:
        """False if the case has been forgotten."""
        while entry := await self._ledger.get(pointer.key):
            if (stored := _decode_pointer(entry.value)).case is None:
                break
            if await self._ledger.swap(pointer.key, entry.revision, msgspec.json.encode(change(stored))):
                return True
        return False


def packed_case(case: CaseFile | MemberList | LogSegment, number: int) -> bytes:
    """The number makes its digest differ from that of the same case stored before, which may have been forgotten."""
    if isinstance(case, LogSegment):
        return case.packed(number)
    if isinstance(case, MemberList):
        return zstandard.compress(msgspec.json.encode({"number": number, **msgspec.to_builtins(case)}))
    pieces = partial(case_in_pieces, case, number=number)
    packer = zstandard.ZstdCompressor().compressobj(sum(map(len, pieces())))
    return b"".join([*filter(None, map(packer.compress, pieces())), packer.flush()])


class CaseCatalog:
    """Implements `Catalog`, so that repair keeps cases as it keeps windows. Few come, so it seldom looks for more."""

    kinds: Sequence[str] = (KIND, MEMBER_LIST_KIND)
    at_once = 512

    def __init__(self, ledger: Ledger) -> None:
        self._ledger, self._read_at, self._last = ledger, -math.inf, 0

    async def last_number(self) -> int:
        return await _last_number(self._ledger)

    def expect(self, last_number: int) -> None:
        """Has the next `serials` reach this number."""
        self._last = max(self._last, last_number)

    async def serials(self, lanes: Sequence[int]) -> Sequence[range]:
        if (now := asyncio.get_running_loop().time()) - self._read_at > REREAD_S:
            self.expect(await self.last_number())
            self._read_at = now
        return [range(1, self._last + 1)]

    async def entries(self, lanes: Sequence[int], serials: range, afresh: bool) -> FoundEntries:
        """A number that has been used has a pointer, unless an admin has given that up with a lost key."""
        last, (start, stop) = self._last, (serials.start, serials.stop)
        try:
            scans = await together(self._ledger.scan(_key(lane, start), _key(lane, stop)) for lane in lanes)
        except KeyLacked:  # the other objects are still to be repaired
            return FoundEntries([], serials)
        found = [_decode_pointer(entry.value) for scan in scans for entry in scan.values()]
        unfinished = {each.number for each in found if each.case and not each.holders}
        return FoundEntries([each for each in found if each.number not in unfinished], unfinished, last + 1)

    async def scan(self, lane: int) -> Sequence[Stored]:
        return [each for each in await _pointers(self._ledger, _lane_key(lane)) if each.case]

    def has_expired(self, copy: Copy) -> bool:
        return False

    def learn(self, item: Stored) -> None:
        """Nothing is remembered."""
