"""One change of the group records and the index. It takes effect by one write to the ledger, or not at all."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping

import msgspec
from msgspec.structs import replace

from shoal.refresh.groups.files import BlockFile, GroupFiles, VolumeFile
from shoal.refresh.groups.hashes import ShortHashes, hashes_of
from shoal.refresh.groups.index import BLOCK_VERSIONS, IndexBlock, bit_of
from shoal.refresh.groups.record import GroupRecord
from shoal.refresh.groups.storage import GroupStorage
from shoal.refresh.groups.volume import Volume, bodies_in, rewritten, unpacked
from shoal.refresh.result import is_long
from shoal.windows.seal.contents import digest_of


class RecordsChange:
    """`files` is the entry as it is to be, but for its generation and volumes. The plain methods are for a thread."""

    def __init__(self, storage: GroupStorage, files: GroupFiles, volumes: list[Volume]) -> None:
        self.files, self.volumes, self.generation = files, volumes, files.generation + 1
        self._storage, self._made, self._made_at = storage, dict[str, bytes](), storage.erasure_step
        self._changed, self._purged = dict[str, GroupRecord](), set[str]()

    @property
    def changes_records(self) -> bool:
        return bool(self._changed or self._purged)

    def find(self, names: Iterable[str], ids: Iterable[str]) -> dict[str, GroupRecord]:
        """As they were before this change."""
        return {each.id: each for each in map(unpacked, bodies_in(self.volumes, hashes_of(names), ids))}

    def replace(self, old: Mapping[str, GroupRecord], new: Mapping[str, GroupRecord]) -> None:
        self._changed |= {id: record for id, record in new.items() if record != old.get(id)}
        self._purged |= old.keys() - new.keys()

    def update(self, ids: Iterable[str], updated: Callable[[GroupRecord], GroupRecord]) -> None:
        old = self.find((), ids)
        self.replace(old, {id: updated(record) for id, record in old.items()})

    def purge(self, ids: set[str], rest_of: Callable[[GroupRecord], GroupRecord | None]) -> None:
        """Leaves no volume with any more of these groups than the rest of each one's record."""
        records = self.find((), ids - self._purged) | {id: self._changed.pop(id) for id in ids & self._changed.keys()}
        self._changed |= {id: rest for id in sorted(records) if (rest := rest_of(records[id]))}
        self._purged |= ids

    async def index(self, terms: Mapping[int, ShortHashes], oldest: tuple[int, int], *, are_stale: bool) -> None:
        """Indexes these versions anew, and takes out those from before the oldest of their series."""
        by_block = defaultdict[int, dict[int, ShortHashes]](dict)
        for version, some in terms.items():
            by_block[version // BLOCK_VERSIONS][version] = some
        expired = {number: _expired_in(number, oldest) for number in self.files.blocks}
        blocks = {number: each for number, each in self.files.blocks.items() if each.indexed & ~expired[number]}
        for number in sorted({*by_block, *(number for number in blocks if blocks[number].indexed & expired[number])}):
            old, added = blocks.pop(number, BlockFile(0, "", 0, 0)), sum(map(bit_of, by_block[number]))
            kept = old.indexed & ~added & ~expired.get(number, 0)
            if kept | added:
                block = await self._storage.block(self.files, number)
                block = await asyncio.to_thread(block.updated, self.generation, kept, by_block[number])
                digest = await asyncio.to_thread(self._make, block)
                blocks[number] = BlockFile(self.generation, digest, kept | added, old.stale & kept | added * are_stale)
        self.files = replace(self.files, blocks=blocks)

    async def commit(self) -> bool:
        """False if another change has come first."""
        volumes = await asyncio.to_thread(self._volume_files) if self.changes_records else self.files.volumes
        new = replace(self.files, generation=self.generation, volumes=volumes)
        return await self._storage.commit(new, self._made, self._made_at)

    def _volume_files(self) -> tuple[VolumeFile, ...]:
        stored = {id(volume): file for volume, file in zip(self.volumes, self.files.volumes, strict=True)}
        volumes = rewritten(self.volumes, self._changed.values(), self._purged, self.generation)
        return tuple(stored.get(id(each)) or VolumeFile(self.generation, self._make(each)) for each in volumes)

    def _make(self, content: Volume | IndexBlock) -> str:
        blob = msgspec.msgpack.encode(content)
        self._made[digest := digest_of(blob)] = blob
        return digest


def _expired_in(block: int, oldest: tuple[int, int]) -> int:
    """The bits of a block's versions that have expired. Those of kept cases never do."""
    first = block * BLOCK_VERSIONS
    count = oldest[is_long(first + BLOCK_VERSIONS - 1)] - first if block >= 0 else 0
    return (1 << min(max(count, 0), BLOCK_VERSIONS)) - 1
