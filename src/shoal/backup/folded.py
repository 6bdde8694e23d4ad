"""Copies folded windows into a backup: a manifest of its own for each of the cluster's, and their objects in packs."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from shoal.backup.folder import BackupFolder
from shoal.client.cluster import Cluster, Unavailable
from shoal.node.snapshot import Holding, Snapshot
from shoal.runtime.tasks import few_at_a_time
from shoal.runtime.terminal import progress
from shoal.windows.calendar import Page
from shoal.windows.seal.manifests import Manifest, ManifestList, entries_of, list_key
from shoal.windows.seal.seals import Seal, fold, seals_in
from shoal.windows.settings import Window
from shoal.windows.store.folded import retained_objects
from shoal.windows.store.interface import Copy
from shoal.windows.store.lost import LOST, lost_seal, with_lost
from shoal.windows.store.objects import MOST_ASKED
from shoal.windows.store.packing import sound_among
from shoal.windows.store.packs import PACK, packed

MANIFESTS_AT_ONCE = 8
OBJECT_PATIENCE_S = 3.0


def only_aliases(seal: Seal) -> Seal:
    """A window as if it had no message. Without its aliases, a restore would split whoever was renamed."""
    return replace(seal, records=0, late=(), late_alias=None, parts=())


class FoldedCopier:
    """It leaves the files of the folder's earlier backup as they are, and takes from them what it can."""

    def __init__(self, cluster: Cluster, folder: BackupFolder, page: Page, with_messages: bool) -> None:
        self._cluster, self._folder, self._page, self._with_messages = cluster, folder, page, with_messages
        self._old_packs = folder.packs()

    async def copy(self, snapshot: Snapshot) -> list[str]:
        """Turns the snapshot's manifests into entries and holdings. Returns the digests of what could not be had."""
        by_lane, lacking = defaultdict[int, list[Manifest]](list), list[str]()

        async def copy_one(manifest: Manifest) -> None:
            if seals := await self._seals_of(manifest):
                ours, files, lacked = await self._copy(manifest, seals)
                by_lane[ours.lane].append(ours)
                lacking.extend(copy.digest for copy in lacked)
                snapshot.holdings.append(Holding(list_key(ours.lane), ours.lane, seals[0].holders, [*files, *lacked]))
            bar.update()

        with progress("copying", len(snapshot.manifests), " manifests") as bar:
            await few_at_a_time(copy_one, sorted(snapshot.manifests, key=lambda each: each.first), MANIFESTS_AT_ONCE)
        for lane, manifests in by_lane.items():
            in_order = tuple(sorted(manifests, key=lambda each: each.first))
            snapshot.entries |= entries_of(lane, ManifestList(max(each.generation for each in manifests), in_order))
        snapshot.manifests = []
        return lacking

    async def _seals_of(self, manifest: Manifest) -> list[Seal]:
        """Those that had closed when the backup began. If no node can give the manifest, its windows are lost."""
        page, stop = self._page, min(manifest.stop, self._page.closed + 1)
        if await asyncio.to_thread(self._folder.has, manifest.copy):
            blob: bytes | None = self._folder.path_of(manifest.copy).read_bytes()
        else:
            blob = (await self._fetch([manifest.digest], manifest)).get(manifest.digest)
        if blob:
            seals = [seal for seal in seals_in(blob, manifest.holders) if seal.slot < stop]
        else:
            slots = page.settings.slots_with(manifest.lane, page.opened_in(manifest.first, stop))
            seals = [lost_seal(Window(manifest.lane, slot)) for slot in slots]
        return seals if self._with_messages else list(map(only_aliases, seals))

    async def _copy(self, manifest: Manifest, seals: list[Seal]) -> tuple[Manifest, list[Copy], list[Copy]]:
        """The backup's manifest, the files that go with it, and the objects that it lacks."""
        wanted = {copy.digest: copy for copy in retained_objects(seals, self._page)}
        files = await asyncio.to_thread(self._take_from_old_packs, manifest, wanted)
        for first in range(0, len(digests := list(wanted)), MOST_ASKED):
            while asked := [digest for digest in digests[first : first + MOST_ASKED] if digest in wanted]:
                if not (blobs := await self._fetch(asked, manifest)):
                    break
                objects = [(wanted.pop(digest), blob) for digest, blob in blobs.items()]
                files.append(await asyncio.to_thread(self._put_pack, objects))
        lacked = [*wanted.values(), *(c for seal in seals for c in seal.retained(self._page) if c.digest == LOST)]
        slots = range(manifest.first, min(manifest.stop, self._page.closed + 1))
        ours, blob = fold([with_lost(seal, wanted) for seal in seals] if wanted else seals, slots, manifest.generation)
        if not await asyncio.to_thread(self._folder.has, ours.copy):
            await asyncio.to_thread(self._folder.put, ours.copy, blob)
        return ours, [ours.copy, *files], lacked

    def _take_from_old_packs(self, manifest: Manifest, wanted: dict[str, Copy]) -> list[Copy]:
        """Takes what they have out of `wanted`, and returns packs with just that."""
        files = list[Copy]()
        for pack in self._old_packs.between(PACK, manifest.lane, manifest.slots):
            sound = self._folder.sound_in(pack)
            if kept := [(wanted.pop(copy.digest), blob) for copy, blob in sound if copy.digest in wanted]:
                files.append(self._put_pack(kept))
        return files

    def _put_pack(self, objects: Sequence[tuple[Copy, bytes]]) -> Copy:
        pack, blob = packed(objects)
        if not self._folder.has(pack):
            self._folder.put(pack, blob)
        return pack

    async def _fetch(self, digests: list[str], manifest: Manifest) -> dict[str, bytes]:
        """The first few megabytes of those that any node can give."""
        with contextlib.suppress(Unavailable):
            asked = {"digests": digests, "lane": manifest.lane, "holders": manifest.holders}
            answer = await self._cluster.request("POST", "/v1/objects", json=asked, patience_s=OBJECT_PATIENCE_S)
            blobs = msgspec.msgpack.decode(answer, type=dict[str, bytes])
            return await sound_among(digests, list(map(blobs.get, digests)))
        return {}
