"""Rewrites one lane's objects, on a node of its crew, so that no other node reads the other people's messages.

An entry changes by one compare-and-swap, once two nodes have synced all that it will point at. Doing it again changes
nothing, so it may be cut short, or be done by two nodes at once.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Container, Mapping, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from shoal.access.audit_parts import Part
from shoal.casework.case_store import CasePointer
from shoal.erasure import contents
from shoal.erasure.debts import Debt, owe, read_debts, settle
from shoal.erasure.room import ErasureRoom
from shoal.erasure.suspects import Suspects
from shoal.ledger.interface import Ledger
from shoal.refresh.archive.entries import Pointer
from shoal.refresh.archive.erasing import Resealed, ResealedWindows
from shoal.refresh.groups.storage import GroupStorage
from shoal.runtime.network import Call, Handlers, RetryLater
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.processes.pool import Pool
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import STEPS, Erased, Erasure
from shoal.windows.placement import quorum
from shoal.windows.save.rerouting import writable_layout
from shoal.windows.seal.contents import digest_of
from shoal.windows.seal.manifests import Manifest, ManifestList
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.seals import Seal, Seals, Stored, fold
from shoal.windows.settings import Window
from shoal.windows.store.catalog import Catalog, SealCatalog
from shoal.windows.store.folded import retained_objects
from shoal.windows.store.holders import changing
from shoal.windows.store.interface import Copy
from shoal.windows.store.lost import LOST
from shoal.windows.store.objects import Objects

T = TypeVar("T")

NICENESS = 15
GIVE_WAY_S = 0.25

WindowNow = tuple[int, int, Resealed]  # with its lane and start
_Lot = tuple[dict[Copy, contents.Thinned], set[int]]  # with the slots that have objects in later lots


class NoNodeHasIt(RetryLater):
    """No node can give an object just now."""


class CheckWindows(Call[list[WindowNow]]):
    """Fails unless the lane's objects that may have the person's records can be read. The answer is empty."""

    is_patient = True
    lane: int
    erasure: bytes


class RewriteWindows(Call[list[WindowNow]]):
    """Answered with the lane's windows that the erasure has changed. Once past that step, it only lists them."""

    is_patient = True
    lane: int
    step: int


class RewriteRest(Call[list[WindowNow]]):
    """The lane's results, cases, member lists and packed audit events. The answer is empty."""

    is_patient = True
    lane: int
    step: int
    resealed: list[WindowNow]


class _Left(NamedTuple):
    """What a seal needs to know of a thinned object."""

    digest: str
    lost: int
    is_empty: bool

    @classmethod
    def of(cls, thinned: contents.Thinned) -> "_Left":
        return cls(digest_of(thinned.blob), thinned.lost, thinned.is_empty)


class Rewriter:
    def __init__(
        self,
        calendar: Calendar,
        ledger: Ledger,
        objects: Objects,
        seals: Seals,
        sealer: Sealer,
        catalogs: Sequence[Catalog],
        suspects: Suspects,
        room: ErasureRoom,
        pool: Pool,
        is_refreshing: Callable[[], bool],
    ) -> None:
        self.handlers: Handlers = {RewriteWindows: self._rewrite_windows, RewriteRest: self._rewrite_rest}
        self.handlers[CheckWindows] = self._check_windows
        self._calendar, self._ledger, self._objects, self._room = calendar, ledger, objects, room
        self._seals, self._sealer, self._catalogs, self._suspects = seals, sealer, catalogs, suspects
        self._pool, self._is_refreshing, self._one_at_a_time = pool, is_refreshing, asyncio.Lock()

    async def _erased_at(self, step: int) -> Erased:
        await self._calendar.require(lambda page: page.erasure_step >= step, "the erasure is not known")
        if self._calendar.page.erasure_step != step:
            raise RetryLater("the erasure has moved on")
        return Erased(self._calendar.erased.each[-1:])

    async def _check_windows(self, call: CheckWindows) -> list[WindowNow]:
        page, erasure = await self._calendar.refresh(), msgspec.json.decode(call.erasure, type=Erasure)
        suspects = await self._suspects.objects(
            call.lane, retained := range(page.alias_floor, page.closed + 1), erasure
        )
        if slots := suspects.slots:
            manifests, seals = await self._seals.entries(call.lane, retained)
            some = [[each] for each in seals if each.slot in slots]
            some += [await self._seals.unfold(each) for each in manifests if not slots.isdisjoint(each.slots)]
            for alike in filter(None, some):
                async for _ in self._read(alike, suspects.include):
                    pass
        return []

    async def _rewrite_windows(self, call: RewriteWindows) -> list[WindowNow]:
        """A slot that closes later is sealed by a node that knows of the erasure."""
        (erasure,) = (erased := await self._erased_at(call.step)).each
        page, seals = self._calendar.page, self._seals
        retained = range(page.alias_floor, page.closed + 1)
        if call.step % STEPS == 1:
            # No manifest may be listed whose seals were read before this.
            await seals.change_list(call.lane, lambda now: now.with_manifests([], now.generation + 1))
            history = await seals.history(call.lane, retained, afresh=True)
            just_sealed = [await self._sealer.settled(Window(call.lane, slot)) for slot in history.unsealed]
            suspects = await self._suspects.objects(call.lane, retained, erasure)
            may_have_them, slots = suspects.include, suspects.slots
            for seal in (each for each in (*history.seals, *just_sealed) if each.slot in slots):
                await self._rewrite_seal(seal, erased, may_have_them)
            for manifest in (each for each in history.manifests if not slots.isdisjoint(each.slots)):
                await self._rewrite_manifest(manifest, erased, may_have_them)
        manifests, found = await seals.entries(call.lane, retained)
        for manifest in (each for each in manifests if each.erasure == erasure.number):
            found += (seal for seal in await seals.unfold(manifest) if seal.erasure)
        return [
            (seal.lane, seal.slot * page.settings.window_s, _as_resealed(seal))
            for seal in found
            if seal.erasure == erasure.number and seal.slot >= page.lost_before  # a restore has emptied earlier ones
        ]

    async def _rewrite_seal(self, seal: Seal, erased: Erased, may_have_them: Callable[[Copy], bool]) -> None:
        changed = dict[Copy, contents.Thinned]()
        async for some, _ in self._thinned([seal], erased, may_have_them):
            changed |= some
        if changed:
            new = _resealed(seal, {copy.digest: _Left.of(each) for copy, each in changed.items()}, erased)
            await self._replace(seal, new, [each.blob for each in changed.values()])

    async def _rewrite_manifest(self, old: Manifest, erased: Erased, may_have_them: Callable[[Copy], bool]) -> None:
        """Whenever room is short, the windows that are done get a manifest, so that their old objects can go."""
        listed = seals = await self._seals.unfold(old)
        crews = self._calendar.placement().crews[old.lane], writable_layout(self._calendar).crews[old.lane]
        nodes, left = tuple(dict.fromkeys(name for crew in crews for name in crew)), dict[str, _Left]()

        async def list_all_but(undone: Container[int]) -> None:
            nonlocal old, listed
            if (new := [seal if seal.slot in undone else _resealed(seal, left, erased) for seal in seals]) != listed:
                replaced, old, listed = old.copy, await self._replace_manifest(old, new, nodes), new
                self._room.note_replaced(old.lane, {replaced} - {old.copy})

        undone = set[int]()
        async for changed, unread_slots in self._in_pieces(old.lane, self._thinned(seals, erased, may_have_them)):
            if size := sum(len(each.blob) for each in changed.values()):
                if await self._room.is_short(old.lane, size):
                    await list_all_but(undone)
                    await self._room.make(old.lane)
                left |= {copy.digest: _Left.of(each) for copy, each in changed.items()}
                made = [(copy._replace(digest=left[copy.digest].digest), each.blob) for copy, each in changed.items()]
                nodes = await self._objects.store(made, nodes)
                self._room.spend(old.lane, size)
            undone = unread_slots
        await list_all_but(())

    async def _replace_manifest(self, old: Manifest, seals: list[Seal], nodes: Sequence[str]) -> Manifest:
        """The objects that do not change stay where they are, so their holders remain the manifest's."""
        new = old
        while (now := (listed := await self._seals.follow(old.lane)).covering(old.first)) and now.digest == old.digest:
            new, blob = fold(seals, old.slots, listed.generation + 1)
            stored = await self._objects.store([(new.copy, blob)], nodes)
            whole = tuple(name for name in stored if name in now.holders)
            new = replace(new, holders=whole if len(whole) >= quorum(stored) else changing(add=stored)(now.holders))
            await self._seals.change_list(
                old.lane, partial(ManifestList.with_manifests, new=[new], generation=new.generation)
            )
        if now and now.digest != new.digest:  # it may have done only some of the windows
            raise RetryLater("another node is rewriting the same windows")
        return new

    async def _in_pieces(self, lane: int, lots: AsyncIterator[_Lot]) -> AsyncIterator[_Lot]:
        """The same objects, in lots that the crew has room for."""
        async for rest, later_slots in lots:
            while rest:
                room, piece = await self._room.piece_bytes(lane), dict[Copy, contents.Thinned]()
                while rest and (len(rest[copy := next(iter(rest))].blob) <= room or not piece):
                    piece[copy] = rest.pop(copy)
                    room -= len(piece[copy].blob)
                yield piece, later_slots.union(copy.serial for copy in rest)
            yield {}, later_slots

    async def _thinned(
        self, seals: list[Seal], erased: Erased, may_have_them: Callable[[Copy], bool]
    ) -> AsyncIterator[_Lot]:
        """What is left of those objects of these windows that had their records, a few megabytes at a time."""
        async for blobs, later_slots in self._read(seals, may_have_them):
            yield await self._in_child(partial(_of_windows, blobs, erased)), later_slots

    async def _read(
        self, seals: list[Seal], may_have_them: Callable[[Copy], bool]
    ) -> AsyncIterator[tuple[dict[Copy, bytes], set[int]]]:
        in_order = sorted(retained_objects(seals, self._calendar.page), key=lambda copy: -copy.serial)
        unread = {copy.digest: copy for copy in in_order if may_have_them(copy)}
        async for blobs in self._objects.fetch_many(list(unread), seals[0].holders, seals[0].lane):
            yield {unread.pop(each): blobs[each] for each in blobs}, {copy.serial for copy in unread.values()}
        if unread and (lacked := set(unread.values()) & set(retained_objects(seals, await self._calendar.refresh()))):
            copy = min(lacked)  # it may be on a disk that comes back
            raise RetryLater(f"no node can give object {copy.digest}, of lane {copy.lane} and slot {copy.serial}")

    async def _rewrite_rest(self, call: RewriteRest) -> list[WindowNow]:
        erased, resealed = await self._erased_at(call.step), {(lane, start): now for lane, start, now in call.resealed}
        is_suspect = await self._suspects.versions(erased.each[0], resealed)
        debts = await read_debts(self._ledger)
        for catalog in (each for each in self._catalogs if not isinstance(each, SealCatalog | GroupStorage)):
            for item in await catalog.scan(call.lane):
                is_due = not isinstance(item, Pointer) or is_suspect(item)
                try:
                    if (paid := await self._paid(item, debts.get(item.key, []))) and is_due:
                        await self._rewrite_item(paid, erased, resealed)
                except NoNodeHasIt:
                    if is_due:
                        await owe(self._ledger, item.key, erased.each[0], {} if isinstance(item, Part) else resealed)
        return []

    async def _paid(self, item: Stored, debts: list[Debt]) -> Stored | None:
        """The item once earlier erasures have been applied to it, if anything is left of it."""
        for debt in debts:
            await self._rewrite_item(item, Erased([debt.erasure]), dict(debt.resealed))
            await settle(self._ledger, debt)
            if (entry := await self._ledger.get(item.key)) is None:
                return None
            if isinstance(item := msgspec.json.decode(entry.value, type=type(item)), CasePointer) and not item.case:
                return None
        return item

    async def _rewrite_item(self, item: Stored, erased: Erased, resealed: ResealedWindows) -> None:
        (copy,) = item.copies
        if isinstance(item, CasePointer):
            work = partial(contents.of_case, number=item.number, erased=erased, resealed=resealed)
            if not item.holders:  # it is being made, and will be made again
                await self._replace(item, replace(item, case=None), [])
            elif item.member_list:
                of_people = contents.of_segment if item.is_segment else contents.of_member_list
                if blob := await self._changed(item, copy, partial(of_people, number=item.number, erased=erased)):
                    await self._replace(item, replace(item, digest=digest_of(blob)), [blob])
            elif left := await self._changed(item, copy, work):
                new = replace(item, digest=digest_of(left[0]), case=left[1]) if left[1] else replace(item, case=None)
                await self._replace(item, new, [left[0]] if left[1] else [])
            return
        assert isinstance(item, Pointer | Part)
        of_result = partial(contents.of_result, erased=erased, resealed=resealed)
        of_audit = partial(contents.of_audit, erased=erased)
        if blob := await self._changed(item, copy, of_result if isinstance(item, Pointer) else of_audit):
            await self._replace(item, replace(item, digest=digest_of(blob)), [blob])

    async def _changed(self, item: Stored, copy: Copy, work: Callable[[bytes], T | None]) -> T | None:
        blob = await self._fetch(item, copy)
        return None if blob is None else await self._in_child(partial(work, blob))

    async def _in_child(self, work: Callable[[], T]) -> T:
        """One at a time, at low priority, and not while this node works on a period's first result."""
        async with self._one_at_a_time:
            while self._is_refreshing():
                await asyncio.sleep(GIVE_WAY_S)
            try:
                return await self._pool.run(work, NICENESS)
            except TaskFailed as error:
                raise RetryLater(f"an object could not be rewritten: {error}") from error

    async def _fetch(self, item: Stored, copy: Copy) -> bytes | None:
        """None only if it can never be read again. One that no node has just now may be on a disk that comes back."""
        try:
            return None if copy.digest == LOST else await self._objects.fetch(copy.digest, item.holders, item.lane)
        except RetryLater as error:
            if copy in item.retained(await self._calendar.refresh()) and await self._ledger.get(item.key):
                raise NoNodeHasIt(f"no node can give object {copy.digest}, of {item.key}") from error
            return None

    async def _replace(self, old: Stored, new: Stored, made: list[bytes]) -> None:
        """A holder has all of an entry's objects, so the unchanged ones are stored with those that were `made`."""
        blobs, holders = {digest_of(blob): blob for blob in made}, new.holders
        if size := sum(map(len, made)):
            if await self._room.is_short(new.lane, size):
                await self._room.make(new.lane)
            self._room.spend(new.lane, size)
        if made:
            holders = tuple(self._calendar.placement().crews[new.lane])
            for copy in new.retained(self._calendar.page):
                if blob := blobs.get(copy.digest) or await self._fetch(old, copy):
                    holders = await self._objects.store([(copy, blob)], holders)
        while entry := await self._ledger.get(old.key):
            now = msgspec.json.decode(entry.value, type=type(old))
            if isinstance(now, CasePointer) and now.case and not old.holders and now != old:
                raise RetryLater("a case is being stored")  # if it has holders by now, a verdict may rest on it
            if replace(now, holders=old.holders) != old:
                return
            if await self._ledger.swap(old.key, entry.revision, msgspec.json.encode(replace(new, holders=holders))):
                if made and not isinstance(old, Seal):
                    self._room.note_replaced(old.lane, set(old.copies) - set(new.copies))
                return


def _of_windows(blobs: dict[Copy, bytes], erased: Erased) -> dict[Copy, contents.Thinned]:
    thinned = {copy: contents.of_window(blob, Window(copy.lane, copy.serial), erased) for copy, blob in blobs.items()}
    return {copy: each for copy, each in thinned.items() if each}


def _as_resealed(seal: Seal) -> Resealed:
    return Resealed(seal.digest, seal.records, sorted(seal.holders), seal.before_erasure or None)


def _resealed(seal: Seal, left: Mapping[str, _Left], erased: Erased) -> Seal:
    """An object that is left empty is no longer listed. The main one keeps a digest, as an empty window's does."""

    def digest_now(digest: str) -> str | None:
        if digest not in left:
            return digest
        return None if left[digest].is_empty else left[digest].digest

    if not (lost := {copy.digest: left[copy.digest].lost for copy in seal.copies if copy.digest in left}):
        return seal
    parts = tuple(
        replace(part, records=part.records - lost.get(part.digest, 0), digest=digest)
        for part in seal.parts
        if (digest := digest_now(part.digest))
    )
    aliases = seal.aliases and digest_now(seal.aliases)
    return replace(
        seal,
        records=max(seal.records - sum(lost.values()), 0),  # a restore without messages counts no alias
        digest=left[seal.digest].digest if seal.digest in lost else seal.digest,
        aliases=aliases,
        late=() if seal.parts and not parts else seal.late,
        late_alias=seal.late_alias if aliases else None,
        parts=parts,
        alias_bytes=seal.alias_bytes if aliases else 0,
        erasure=erased.each[0].number,
        before_erasure=seal.before_erasure if seal.erasure == erased.each[0].number else (seal.digest, seal.records),
    )
