"""A window's tables, made an instalment at a time. Whoever reads a shard joins its parts."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Generic, NamedTuple, TypeVar, cast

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

T = TypeVar("T")

MOST_UNMADE_BYTES = 128 << 10  # a child's task and a file would cost more than the table of so few


_Keyed = tuple[Places, Keys]
"""A shard's rows in the order of their messages' keys, and those keys."""


class _UnmadePart(NamedTuple, Generic[T]):
    make: Callable[[Contents], T]
    records: bytes
    shard: int
    shards: int

    def read(self) -> T:
        return self.make(_shards_of(self.records, self.shards)[self.shard])


class PreparedPart(NamedTuple):
    prepared: Prepared
    keyed: Sequence[Shard[_Keyed]]
    replaced: bytes


async def prepare_part(pool: Pool, instalment: Instalment, shards: int) -> PreparedPart:
    records, replaced = instalment
    if len(records) <= MOST_UNMADE_BYTES:

        def lazily(make: Callable[[Contents], T]) -> list[_UnmadePart[T]]:
            return [_UnmadePart(make, records, shard, shards) for shard in range(shards)]

        return PreparedPart(Prepared([records], lazily(Loaded.of), True), lazily(_keyed), replaced)
    tables, keyed = await pool.run(partial(_write, file := MemoryFile(), records, shards))
    return PreparedPart(Prepared([file], tables, True), keyed, replaced)


def _write(file: MemoryFile, records: bytes, shards: int) -> tuple[list[Mapped[Loaded]], list[Mapped[_Keyed]]]:
    parts = _shards_of(records, shards)
    return [file.add(Loaded.of(each)) for each in parts], [file.add(_keyed(each)) for each in parts]


def _keyed(contents: Contents) -> _Keyed:
    return in_order(keys_in(contents.blob))


def _shards_of(records: bytes, shards: int) -> list[Contents]:
    return cut_by_user(Contents.of(first_in_each_second(records)), shards)


class _JoinedShard(NamedTuple):
    parts: Sequence[PreparedPart]
    shard: int

    def read(self) -> Loaded:
        loaded, standing = [cast(Loaded, part.prepared.shards[self.shard].read()) for part in self.parts], []
        for after, part in enumerate(self.parts, 1):
            rows, keys = part.keyed[self.shard].read()
            void = np.frombuffer(b"".join(later.replaced for later in self.parts[after:]), np.uint64)
            standing.append(np.ones(len(loaded[after - 1].table), np.bool_))
            standing[-1][rows[matches(keys, void)[0]]] = False
        table = Stack([each.table for each in loaded]).take(np.concatenate(standing))
        return loaded[-1]._replace(table=table.within_rate())


def joined(parts: Sequence[PreparedPart]) -> Prepared:
    """The whole window, from all its instalments. Only the last has records that are not sighted messages."""
    instalments = [part.prepared for part in parts]
    shards = [_JoinedShard(parts, shard) for shard in range(len(instalments[0].shards))]
    return Prepared([file for each in instalments for file in each.files], shards, True)


def has_same_records(prepared: Prepared, stored: bytes) -> bool:
    return _records_of(prepared) == _records_of(unmade(stored, 1, with_words=True))


def _records_of(prepared: Prepared) -> bytes:
    records = list[bytes]()
    for table, heard, stamps, presences in prepared.tables():
        records += [blob_at(table.stores, table.places), *map(encode, (*heard, *stamps)), presences[:]]
    return blobs.ordered(b"".join(records))
