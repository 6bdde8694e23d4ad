"""Repair for folded windows. It looks into a manifest only when that, its share of the floors, or its files change."""

import asyncio
import contextlib
import logging
import sys
from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import few_at_a_time, or_none, together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.seal.manifests import MANIFEST, Manifest, ManifestList
from shoal.windows.seal.seals import Seal, Seals, fold, seals_in
from shoal.windows.store.holders import Change, OtherHolders, changing
from shoal.windows.store.interface import Copy, Disk
from shoal.windows.store.lost import LOST
from shoal.windows.store.objects import Objects
from shoal.windows.store.packs import PACK, PACKED_KINDS

FETCHED_AT_ONCE = 4
FETCH_FOR_S = 30.0  # then a new pass sees to expiry, and to whether the crews are still the same
TIDY_FOR_S = 5.0  # then missing copies go first. On a busy node, packing every lane takes minutes
UNLISTED_FOR_S = 30.0  # a manifest that no list has named by then was left by a node that failed

log = logging.getLogger(__name__)


def retained_objects(seals: Sequence[Seal], page: Page) -> list[Copy]:
    """What a holder of these windows has. The last to expire comes first."""
    kept, alias_floor = page.kept, page.alias_floor
    lasting = kept.oldest - alias_floor
    last_floors = dict[Copy, int]()
    for seal in seals:
        if seal.aliases and seal.slot >= alias_floor:
            last_floors[Copy("aliases", seal.lane, seal.slot, seal.aliases)] = seal.slot + lasting
        if seal.own_records and kept.has_any(seal.main_from, seal.slot):
            last_floors[Copy("messages", seal.lane, seal.slot, seal.digest)] = seal.slot
        for part in (each for each in seal.parts if kept.has_any(each.first, each.last)):
            last_floors[Copy("late", seal.lane, seal.slot, part.digest)] = part.last
    return sorted((copy for copy in last_floors if copy.digest != LOST), key=last_floors.__getitem__, reverse=True)


class FoldedRepair:
    def __init__(
        self, name: str, calendar: Calendar, disk: Disk, objects: Objects, seals: Seals, holders: OtherHolders
    ) -> None:
        self._name, self._calendar, self._disk = name, calendar, disk
        self._objects, self._seals, self._holders = objects, seals, holders
        self._lacks = dict[str, tuple[object, int]]()  # by a manifest's digest, with the state that was counted
        self._tidy = dict[str, object]()  # the state in which it had nothing to drop or to pack
        self._unlisted_since = dict[Copy, float]()
        self.tidying, self._fetching = asyncio.Lock(), asyncio.Lock()

    async def lacking(self) -> int:
        """How many of its crews' folded objects this node lacks, by the lists as it last read them."""
        lanes = self._calendar.placement().lanes_of(self._name)
        return sum([await self._lack_of(manifest) for lane in lanes for manifest in self._retained(lane)])

    async def one_pass(self) -> bool:
        """Returns whether nothing is left to do."""
        lanes, step = await self._follow_lanes()
        own = [lane for lane in lanes if self._name in self._calendar.placement().crews[lane]]
        is_done, now = True, asyncio.get_running_loop().time
        fetched_at = now()
        for lane in lanes:
            if now() > fetched_at + TIDY_FOR_S:
                await self._fetch_lacking(own, step)
                fetched_at = now()
            is_done &= await self._tidy_lane(lane, step)
        short = await self._fetch_lacking(own, step)
        for lane in lanes:
            is_done &= await (self._list_as_holder(lane) if lane in own else self._hand_over(lane))
        listed = {each.digest for lane in lanes for each in self._seals.manifests(lane)}
        self._lacks = {digest: each for digest, each in self._lacks.items() if digest in listed}
        self._tidy = {digest: each for digest, each in self._tidy.items() if digest in listed}
        return is_done and not short

    async def _fetch_lacking(self, lanes: list[int], step: int) -> list[Manifest]:
        """Gives the manifests of which anything was lacking."""
        short = [each for lane in lanes for each in self._retained(lane) if await self._lack_of(each)]
        if not self._disk.is_full():
            short.sort(key=lambda each: -each.first)
            until = asyncio.get_running_loop().time() + FETCH_FOR_S
            async with self._fetching:
                await few_at_a_time(lambda each: or_none(self._fetch(each, until, step)), short, FETCHED_AT_ONCE)
        return short

    async def drop_replaced(self) -> None:
        """After an erasure. Raises RetryLater unless all that it replaced has left this disk."""
        async with self._fetching:  # a fetch that began earlier may bring an old object
            lanes, step = await self._follow_lanes()
        for lane in lanes:
            await self._drop_unlisted(lane)
            for manifest in self._retained(lane):
                with contextlib.nullcontext() if manifest.erasure else contextlib.suppress(RetryLater):
                    await self._tidy_manifest(manifest, step)
                    if any(file.kind == PACK and not self._disk.has(file.digest) for file in self._files_of(manifest)):
                        raise RetryLater("a pack cannot be read")

    async def _follow_lanes(self) -> tuple[list[int], int]:
        """The lanes that this node crews or has files of, and an erasure step from before their lists were read."""
        page = self._calendar.page
        held = self._disk.copies().lanes((MANIFEST, PACK, *PACKED_KINDS)).intersection(range(page.settings.lanes))
        lanes = sorted(held.union(self._calendar.placement().lanes_of(self._name)))
        await together(map(self._seals.follow, filter(self._has_news, lanes)))
        await self._seals.follow_loosely(lanes)
        return lanes, page.erasure_step

    def _has_news(self, lane: int) -> bool:
        """Whether this node's manifests differ from those of the list that it knows."""
        held = self._disk.copies().between(MANIFEST, lane, range(sys.maxsize))
        return set(held) != {each.copy for each in self._retained(lane)}

    def _retained(self, lane: int) -> list[Manifest]:
        return self._seals.listed(lane).overlapping(range(self._calendar.page.alias_floor, sys.maxsize))

    def _files_of(self, manifest: Manifest) -> list[Copy]:
        files = self._disk.copies()
        found = [file for kind in (PACK, *PACKED_KINDS) for file in files.between(kind, manifest.lane, manifest.slots)]
        return [*found, manifest.copy] if manifest.digest in files else found

    def _state_of(self, manifest: Manifest) -> object:
        """While this stays the same, so does what the node should hold of the manifest, and what it does."""
        page, files, unreadable = self._calendar.page, self._files_of(manifest), self._disk.copies().unreadable
        floor = min(max(page.floor, manifest.oldest), manifest.stop)
        alias_floor = max(page.alias_floor, manifest.first) if page.floor > manifest.first else manifest.first
        held = [(max(a, manifest.oldest), b) for a, b in page.held if a < manifest.stop and b > manifest.oldest]
        return floor, held, alias_floor, files, [file for file in files if file.digest in unreadable]

    async def _wanted(self, manifest: Manifest) -> list[Copy]:
        await asyncio.sleep(0)  # a caller may go through many that are at hand
        return retained_objects(await self._seals.unfold(manifest), self._calendar.page)

    async def _lack_of(self, manifest: Manifest) -> int:
        """One that this node has not got counts with all its objects."""
        if not self._disk.has(manifest.digest):
            return 1 + manifest.objects
        if (counted := self._lacks.get(manifest.digest)) and counted[0] == self._state_of(manifest):
            return counted[1]
        wanted = await or_none(self._wanted(manifest))
        return 1 + manifest.objects if wanted is None else self._count(manifest, wanted)

    def _count(self, manifest: Manifest, wanted: list[Copy]) -> int:
        lack = sum(not self._disk.has(copy.digest) for copy in (manifest.copy, *wanted))
        self._lacks[manifest.digest] = self._state_of(manifest), lack
        return lack

    async def _tidy_lane(self, lane: int, step: int) -> bool:
        is_done = await self._drop_unlisted(lane)
        for manifest in self._retained(lane):
            try:
                await self._tidy_manifest(manifest, step)
            except RetryLater as error:
                if is_done:
                    log.warning("Repair cannot pack lane %d yet: %s", lane, error)
                is_done = False
        return is_done

    async def _drop_unlisted(self, lane: int) -> bool:
        """Drops the packs and manifests that have expired or been replaced. False if one may yet be listed."""
        files, retained, now = self._disk.copies(), self._retained(lane), asyncio.get_running_loop().time()
        named, generation = {each.copy for each in retained}, self._seals.listed(lane).generation
        first = min([self._calendar.page.alias_floor, *(each.first for each in retained[:1])])
        unnamed = [copy for copy in files.between(MANIFEST, lane, range(sys.maxsize)) if copy not in named]
        awaited = [copy for copy in unnamed if copy.serial > generation]
        for copy in unnamed if self._calendar.page.unproven else ():
            await or_none(self._split(copy, [each for each in retained if each.digest not in files]))
        for file in (*files.between(PACK, lane, range(first)), *unnamed[: len(unnamed) - len(awaited)]):
            await self._disk.remove(file.digest)
        self._unlisted_since = {copy: at for copy, at in self._unlisted_since.items() if copy.digest in files}
        if any(now - self._unlisted_since.setdefault(copy, now) > UNLISTED_FOR_S for copy in awaited):
            await self._seals.change_list(lane, lambda listed: listed.with_manifests([], generation + 1))
        return not awaited

    async def _split(self, merged: Copy, lacked: list[Manifest]) -> None:
        """A recovered ledger may list manifests that its lost writes had merged. Their seals give the same bytes."""
        seals = seals_in(await self._objects.read(merged.digest), ()) if lacked else []
        for manifest in lacked:
            if own := [seal for seal in seals if seal.slot in manifest.slots]:
                again, blob = fold(own, manifest.slots, manifest.generation)
                if again.digest == manifest.digest:
                    await self._disk.put(manifest.copy, blob)

    async def _keep_other_slots(self, manifest: Manifest) -> None:
        """A pack from such a merge has objects that belong to other manifests or seals. They get files of their own."""
        for pack in self._disk.copies().between(PACK, manifest.lane, manifest.slots):
            for member in await self._disk.members(pack):
                if member.copy.serial not in manifest.slots:
                    await self._disk.put(member.copy, await self._objects.read(member.copy.digest))

    async def _tidy_manifest(self, manifest: Manifest, step: int) -> None:
        """Drops what has expired, and packs the rest.

        Objects that the manifest does not name are a rival's, or an erasure has replaced them. But an erasure stores
        new objects before a manifest names them. So those go only if none has been under way since before `step`.
        """
        async with self.tidying:
            if self._tidy.get(manifest.digest) == (state := self._state_of(manifest)) or not self._files_of(manifest):
                return
            if manifest.digest not in {each.digest for each in self._seals.manifests(manifest.lane)}:
                raise RetryLater("a manifest has just been replaced")
            try:
                wanted = await self._wanted(manifest)
            except RetryLater:
                await self._repack_sparing(manifest, [])
                raise

            def is_current() -> bool:
                return self._calendar.page.erasure_step == step and not self._calendar.page.is_erasing

            if not is_current():
                await self._repack_sparing(manifest, wanted)
                return
            if self._calendar.page.unproven:
                await self._keep_other_slots(manifest)
            named = set(wanted)
            for file in self._files_of(manifest):
                if file.kind in PACKED_KINDS and file not in named and is_current():
                    await self._disk.remove(file.digest)
            await self._objects.packer.repack(manifest.lane, manifest.slots, wanted)
            if is_current() and state == self._state_of(manifest):
                self._tidy[manifest.digest] = state
                self._count(manifest, wanted)

    async def _repack_sparing(self, manifest: Manifest, wanted: list[Copy]) -> None:
        """Also keeps whatever else is packed, until its window expires."""
        page, packs = self._calendar.page, self._disk.copies().between(PACK, manifest.lane, manifest.slots)
        floors = {kind: page.alias_floor if kind == "aliases" else page.kept.oldest for kind in PACKED_KINDS}
        packed = [member.copy for pack in packs for member in await self._disk.members(pack)]
        kept = dict.fromkeys((*wanted, *(copy for copy in packed if copy.serial >= floors[copy.kind])))
        await self._objects.packer.repack(manifest.lane, manifest.slots, list(kept))

    async def _fetch(self, manifest: Manifest, until: float, step: int) -> None:
        """Each answer becomes a pack. It stops at that time of the loop, or at an erasure's next step."""
        loop = asyncio.get_running_loop()
        if loop.time() > until or self._calendar.page.erasure_step != step:
            return
        if manifest.digest not in {each.digest for each in (await self._seals.follow(manifest.lane)).manifests}:
            return
        where = manifest.holders, manifest.lane
        if not self._disk.has(manifest.digest):
            fetched = await self._objects.fetch(manifest.digest, *where)
            with self._objects.reserve.sparing(len(fetched)):
                await self._disk.put(manifest.copy, fetched)
        lacked = {copy.digest: copy for copy in await self._wanted(manifest) if not self._disk.has(copy.digest)}
        async with contextlib.aclosing(self._objects.fetch_many(list(lacked), *where)) as answers:
            async for blobs in answers:
                with self._objects.writing(step), self._objects.reserve.sparing(sum(map(len, blobs.values()))):
                    await self._objects.packer.add([(lacked[digest], blob) for digest, blob in blobs.items()])
                if loop.time() > until or self._disk.is_full() or self._calendar.page.erasure_step != step:
                    return

    async def _list_as_holder(self, lane: int) -> bool:
        """Also strikes off those outside the crew who hold nothing any more, once the whole crew is listed."""
        crew = set(self._calendar.placement().crews[lane])
        whole = [each for each in self._retained(lane) if not await self._lack_of(each)]
        if unlisted := [each for each in whole if self._name not in each.holders]:
            await self._change_holders(unlisted, changing(add=[self._name]))
        replaced = [each for each in self._retained(lane) if crew < set(each.holders)]
        for name in sorted({name for each in replaced for name in each.holders} - crew):
            theirs = [each for each in replaced if name in each.holders]
            if await self._holders.has_nothing(name, [each.copy for each in theirs]):
                await self._change_holders(theirs, changing(remove=[name]))
        return not unlisted

    async def _hand_over(self, lane: int) -> bool:
        async def remove(manifest: Manifest) -> None:
            for file in self._files_of(manifest):
                await self._disk.remove(file.digest)

        is_done = True
        for manifest in filter(self._files_of, self._retained(lane)):
            is_listed = set(self._calendar.placement().crews[lane]) <= set(manifest.holders)
            wanted = await or_none(self._wanted(manifest)) if is_listed else None
            is_done &= wanted is not None and await self._holders.hand_over(
                lane, [manifest.copy, *wanted], partial(self._change_holders, [manifest]), partial(remove, manifest)
            )
        return is_done

    async def _change_holders(self, manifests: Sequence[Manifest], change: Change) -> Sequence[str]:
        """In one write, for those of a lane's manifests that are still listed. Returns the holders of the first."""
        digests = {each.digest for each in manifests}

        def changed(listed: ManifestList) -> ManifestList:
            now = (replace(m, holders=change(m.holders)) if m.digest in digests else m for m in listed.manifests)
            return replace(listed, manifests=tuple(now))

        listed = await self._seals.change_list(manifests[0].lane, changed)
        return next((each.holders for each in listed.manifests if each.digest == manifests[0].digest), ())
