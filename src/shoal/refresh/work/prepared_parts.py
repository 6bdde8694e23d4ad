"""A window's tables, made an instalment at a time. Whoever reads a shard joins its parts."""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from shoal.arrays.ordering import Keys, Places, in_order
from shoal.arrays.runs import matches
from shoal.native import blobs
from shoal.records.record import encode
from shoal.records.seconds import first_in_each_second
from shoal.records.table import Stack, blob_at
from shoal.refresh.work.prepared import Loaded, Prepared, Shard, cut_by_user, unmade
from shoal.runtime.mapped import Mapped, MemoryFile
from shoal.runtime.processes.pool import Pool
from shoal.windows.seal.contents import Contents
from shoal.windows.seal.instalments import Instalment, keys_in

MOST_UNMADE_BYTES = 128 << 10  # a child's task and a file would cost more than the table of so few


class _Part(NamedTuple):
    """One shard of an instalment, with its messages' keys in order, and the row of each. The last needs none."""

    loaded: Loaded
    rows: Places
    keys: Keys

    @classmethod
    def of(cls, contents: Contents) -> "_Part":
        return cls(Loaded.of(contents), *in_order(keys_in(contents.blob)))


class _UnmadePart(NamedTuple):
    records: bytes
    shard: int
    shards: int

    def read(self) -> _Part:
        return _Part.of(_shards_of(self.records, self.shards)[self.shard])


class PreparedPart(NamedTuple):
    file: MemoryFile | bytes
    shards: Sequence[Shard[_Part]]
    replaced: bytes


async def prepare_part(pool: Pool, instalment: Instalment, shards: int) -> PreparedPart:
    records, replaced = instalment
    if len(records) <= MOST_UNMADE_BYTES:
        return PreparedPart(records, [_UnmadePart(records, shard, shards) for shard in range(shards)], replaced)
    file = MemoryFile()
    return PreparedPart(file, await pool.run(partial(_write, file, records, shards)), replaced)


def _write(file: MemoryFile, records: bytes, shards: int) -> list[Mapped[_Part]]:
    return [file.add(_Part.of(each)) for each in _shards_of(records, shards)]


def _shards_of(records: bytes, shards: int) -> list[Contents]:
    return cut_by_user(Contents.of(first_in_each_second(records)), shards)


class _JoinedShard(NamedTuple):
    parts: list[Shard[_Part]]
    replaced: list[bytes]

    def read(self) -> Loaded:
        parts, standing = [each.read() for each in self.parts], []
        for after, part in enumerate(parts, 1):
            standing.append(np.ones(len(part.loaded.table), np.bool_))
            void = np.frombuffer(b"".join(self.replaced[after:]), np.uint64)
            standing[-1][part.rows[matches(part.keys, void)[0]]] = False
        table = Stack([part.loaded.table for part in parts]).take(np.concatenate(standing))
        return parts[-1].loaded._replace(table=table.within_rate())


def joined(parts: Sequence[PreparedPart]) -> Prepared:
    """The whole window, from all its instalments. Only the last has records that are not sighted messages."""
    replaced, by_shard = [part.replaced for part in parts], zip(*(part.shards for part in parts), strict=True)
    return Prepared([part.file for part in parts], [_JoinedShard(list(some), replaced) for some in by_shard], True)


def has_same_records(prepared: Prepared, stored: bytes) -> bool:
    return _records_of(prepared) == _records_of(unmade(stored, 1, with_words=True))


def _records_of(prepared: Prepared) -> bytes:
    records = list[bytes]()
    for table, heard, stamps in prepared.tables():
        records += [blob_at(table.stores, table.places), *map(encode, (*heard, *stamps))]
    return blobs.ordered(b"".join(records))
