"""One window as tables in a mapped file, cut by user into shards, so that several processes can share its seat."""

from collections.abc import Hashable, Iterator, Sequence
from functools import partial
from typing import NamedTuple, Protocol, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from shoal.records.record import Heard, Stamp
from shoal.records.seconds import first_in_each_second
from shoal.records.stubs import Stubs
from shoal.records.table import Table
from shoal.runtime.mapped import Mapped, MemoryFile
from shoal.runtime.processes.pool import Pool
from shoal.windows.seal.contents import ALL, Contents, Only, Opened
from shoal.windows.seal.shares import shares_of

T_co = TypeVar("T_co", covariant=True)

MOST_UNMADE_BYTES = 32 << 10
_DRAW_SHIFT = np.uint64(16)  # the bits of a name's hash above this say next to nothing about its lane


def draws_of(name_hashes: NDArray[np.uint64]) -> NDArray[np.int64]:
    """A number for each name, whose remainder spreads one lane's users evenly."""
    return (name_hashes >> _DRAW_SHIFT).view(np.int64)


class Loaded(NamedTuple):
    table: Table
    heard: list[Heard]
    stamps: list[Stamp]
    presences: bytes = b""

    @classmethod
    def of(cls, contents: Contents) -> "Loaded":
        return cls(Table.of_blob(contents.blob), contents.heard, contents.stamps, contents.presences)


class Shard(Protocol[T_co]):
    def read(self) -> T_co: ...


class _Unmade(NamedTuple):
    """A shard that is made by whoever reads it."""

    stored: bytes
    shard: int
    shards: int
    with_words: bool
    only: Only

    def read(self) -> Loaded | Stubs:
        return next(_made(self.stored, [self.shard], self.shards, self.with_words, self.only))


class Prepared(NamedTuple):
    """Shard s of n has the users whose draw leaves s when divided by n. Without words, the shards are only stubs.

    Those with the same `key`, if they have one, hold the same records.
    """

    files: Sequence[MemoryFile | bytes]
    shards: Sequence[Shard[Loaded | Stubs]]
    has_words: bool
    key: Hashable = None

    @property
    def nbytes(self) -> int:
        return sum(len(file) if isinstance(file, bytes) else file.nbytes for file in self.files)

    def suits(self, processes: int) -> bool:
        return not len(self.shards) % processes

    def tables(self, process: int = 0, processes: int = 1) -> list[Loaded]:
        """One process's shards. It must `suit` the number of processes."""
        return [cast(Loaded, shard.read()) for shard in self.shards[process::processes]]

    def stubs(self, process: int = 0, processes: int = 1) -> list[Stubs]:
        return [as_stubs(shard.read()) for shard in self.shards[process::processes]]


def as_stubs(shard: Loaded | Stubs) -> Stubs:
    return Stubs.of_table(shard.table, shard.stamps) if isinstance(shard, Loaded) else shard


async def prepare(
    pool: Pool, stored: bytes, shards: int, with_words: bool, niceness: int, only: Only = ALL
) -> Prepared:
    file = MemoryFile()
    return Prepared(
        [file], await pool.run(partial(_write, file, stored, shards, with_words, only), niceness), with_words
    )


def unmade(stored: bytes, shards: int, with_words: bool, only: Only = ALL) -> Prepared:
    """For a window so small that a child's task and a file would cost more than its table."""
    return Prepared([stored], [_Unmade(stored, shard, shards, with_words, only) for shard in range(shards)], with_words)


def _write(file: MemoryFile, stored: bytes, shards: int, with_words: bool, only: Only) -> list[Mapped[Loaded | Stubs]]:
    return list(map(file.add, _made(stored, range(shards), shards, with_words, only)))


def _made(stored: bytes, numbers: Sequence[int], shards: int, with_words: bool, only: Only) -> Iterator[Loaded | Stubs]:
    """These shards, straight from the object's columns if all its messages are in them."""
    blob, columns, wanted = opened = Opened.of(stored, only)
    if columns and Contents.of(blob).blob:
        blob, columns = opened.records(), None
    parts = cut_by_user(Contents.of(first_in_each_second(blob)), shards)
    for number in numbers:
        part = parts[number]
        if columns is None:
            yield Loaded.of(part) if with_words else Stubs.of_blob(part.blob, part.stamps)
            continue
        rows = wanted & (draws_of(columns.user.hashes) % shards == number)[columns.user.entries]
        if with_words:
            yield Loaded(Table.of_columnar(columns, rows), part.heard, part.stamps, part.presences)
        else:
            yield Stubs.of_blob(columns.records(rows), part.stamps)


def cut_by_user(contents: Contents, shards: int) -> list[Contents]:
    if shards == 1:
        return [contents]
    shares = shares_of(contents, lambda name_hashes: draws_of(name_hashes) % shards)
    first, *rest = (shares.get(shard, Contents(b"", [], [], [])) for shard in range(shards))
    return [first._replace(heard=contents.heard), *rest]
