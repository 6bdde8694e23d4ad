"""Looks after what a node can fall back on when no other has an object: damaged files, and spares of its manifests.

A file that fails its digest may be the last copy, and the fault may lie in the reading. So it is only set aside, and is
taken back if it ever reads sound. A manifest stands for a lane's whole day, which one damaged file must not cost.
"""

import asyncio
import contextlib
import itertools
import logging
import sys
from collections.abc import AsyncIterator, Sequence
from functools import partial

from shoal.runtime.tasks import in_thread_if_large, or_none
from shoal.windows.calendar import Calendar
from shoal.windows.seal.manifests import MANIFEST
from shoal.windows.seal.seals import Seals
from shoal.windows.store.catalog import Catalog, wanted_copies
from shoal.windows.store.folded import retained_objects
from shoal.windows.store.interface import Copy, Disk, Shelf
from shoal.windows.store.packing import Packer, sound_among
from shoal.windows.store.packs import PACK, PACKED_KINDS, rescued

log = logging.getLogger(__name__)


class LastResort:
    def __init__(
        self, name: str, calendar: Calendar, disk: Disk, packer: Packer, seals: Seals, catalogs: Sequence[Catalog]
    ) -> None:
        self._calendar, self._disk, self._packer, self._seals, self._catalogs = calendar, disk, packer, seals, catalogs
        self._name, self._passes, self._one_at_a_time = name, itertools.count(), asyncio.Lock()

    async def one_pass(self) -> bool:
        """Always true, since there is no hurry to try again."""
        await or_none(self._keep_spares())
        files = await self._disk.set_aside.files()
        for (kind, lane), some in itertools.groupby(files, lambda file: file[:2]):
            async with self._one_at_a_time:
                named = await self._named(kind, lane)
                for file in some:
                    await or_none(self._review(file, named))
        return True

    @contextlib.asynccontextmanager
    async def erasing(self) -> AsyncIterator[None]:
        """Meanwhile no damaged file is taken back. Then all go, since nobody can tell whose text they have."""
        async with self._one_at_a_time:
            yield
            for file in await self._disk.set_aside.files():
                await self._disk.set_aside.remove(file)

    async def _named(self, kind: str, lane: int) -> set[Copy]:
        """The lane's retained objects that the ledger itself names. It is read only for those of this kind."""
        named, page = set[Copy](), self._calendar.page
        for catalog in (each for each in self._catalogs if kind in each.kinds):
            for item in await catalog.scan(lane):
                named.update(wanted_copies(item, catalog, page))
        listed = await self._seals.follow(lane)  # afterwards, for a window that is being folded
        return named.union(each.copy for each in listed.overlapping(range(page.alias_floor, sys.maxsize)))

    async def _review(self, file: Copy, named: set[Copy]) -> None:
        """A file stays while it may have a retained object that this node lacks."""
        wanted = [file] if file in named else await self._folded_in(file)
        if not (lacked := {copy for copy in wanted if not self._disk.has(copy.digest)}):
            await self._disk.set_aside.remove(file)
        elif file.kind != PACK:
            await self._take_back(self._disk.set_aside, file)
        else:
            blob = await self._disk.set_aside.get(file)
            sound = await in_thread_if_large(len(blob), partial(rescued, file, blob))
            if found := [each for each in sound if each[0] in lacked]:
                await self._packer.add(found)
            if file not in wanted and not {copy for copy, _ in sound}.issubset(wanted):  # or they would never expire
                await self._disk.set_aside.remove(file)

    async def _folded_in(self, file: Copy) -> list[Copy]:
        """The retained objects of folded windows that the file may have. Without the manifest, it stands for them."""
        manifest = self._seals.listed(file.lane).covering(file.serial) if file.kind in (PACK, *PACKED_KINDS) else None
        if manifest is None:
            return []
        if (seals := await or_none(self._seals.unfold(manifest))) is None:
            return [file] if file.serial >= self._calendar.page.kept.oldest else []
        return [copy for copy in retained_objects(seals, self._calendar.page) if file.kind == PACK or copy == file]

    async def _keep_spares(self) -> None:
        """One is read again in each pass, since a spare can rot too, or be torn by a power cut."""
        shelf, files = self._disk.spares, self._disk.copies()
        spares = await shelf.files()
        due = spares[next(self._passes) % len(spares)] if spares else None
        if due and self._disk.has(due.digest) and not await sound_among([due.digest], [await or_none(shelf.get(due))]):
            spares.remove(due)
        unheld = [spare for spare in spares if not self._disk.has(spare.digest)]
        for lane, some in itertools.groupby(unheld, lambda spare: spare.lane):
            is_own = lane in self._calendar.placement().lanes_of(self._name)
            named = await self._named(MANIFEST, lane) if is_own else set()
            for spare in some:
                await or_none(self._take_back(shelf, spare) if spare in named else shelf.remove(spare))
        held = {copy for lane in files.lanes([MANIFEST]) for copy in files.between(MANIFEST, lane, range(sys.maxsize))}
        for copy in () if self._disk.is_full() else sorted(held.difference(spares)):
            for blob in (await sound_among([copy.digest], await self._disk.get_many([copy.digest]))).values():
                await shelf.put(copy, blob)

    async def _take_back(self, shelf: Shelf, file: Copy) -> None:
        for blob in (await sound_among([file.digest], [await shelf.get(file)])).values():
            await self._disk.put(file, blob)
            log.warning("Object %s has been restored from this node's own disk.", file.digest)
