"""One window as tables in a mapped file, cut by user into shards, so that several processes can share its seat."""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from shoal.records.record import Heard, Stamp
from shoal.records.seconds import first_in_each_second
from shoal.records.stubs import Stubs
from shoal.records.table import Table
from shoal.runtime.mapped import Mapped, MemoryFile
from shoal.runtime.processes.pool import Pool
from shoal.windows.seal.contents import Contents, records_in
from shoal.windows.seal.shares import shares_of

MOST_UNMADE_BYTES = 32 << 10
_DRAW_SHIFT = np.uint64(16)  # the bits of a name's hash above this say next to nothing about its lane


def draws_of(name_hashes: NDArray[np.uint64]) -> NDArray[np.int64]:
    """A number for each name, whose remainder spreads one lane's users evenly."""
    return (name_hashes >> _DRAW_SHIFT).view(np.int64)


class Loaded(NamedTuple):
    table: Table
    heard: list[Heard]
    stamps: list[Stamp]

    @classmethod
    def of(cls, contents: Contents) -> "Loaded":
        return cls(Table.of_blob(contents.blob), contents.heard, contents.stamps)


class _Unmade(NamedTuple):
    """A shard that is made by whoever reads it."""

    stored: bytes
    shard: int
    shards: int
    with_words: bool

    def read(self) -> Loaded | Stubs:
        return _made(_cut(_contents(self.stored), self.shards)[self.shard], self.with_words)


class Prepared(NamedTuple):
    """Shard s of n has the users whose draw leaves s when divided by n. Without words, the shards are only stubs."""

    file: MemoryFile | bytes
    shards: Sequence[Mapped[Loaded | Stubs] | _Unmade]
    has_words: bool

    @property
    def nbytes(self) -> int:
        return len(self.file) if isinstance(self.file, bytes) else self.file.nbytes

    def tables(self, process: int = 0, processes: int = 1) -> list[Loaded]:
        """One process's shards. The number of processes must divide the number of shards."""
        return [cast(Loaded, shard.read()) for shard in self.shards[process::processes]]

    def stubs(self, process: int = 0, processes: int = 1) -> list[Stubs]:
        read = (shard.read() for shard in self.shards[process::processes])
        return [Stubs.of_table(each.table, each.stamps) if isinstance(each, Loaded) else each for each in read]


async def prepare(pool: Pool, stored: bytes, shards: int, with_words: bool, niceness: int) -> Prepared:
    file = MemoryFile()
    return Prepared(file, await pool.run(partial(_write, file, stored, shards, with_words), niceness), with_words)


def unmade(stored: bytes, shards: int, with_words: bool) -> Prepared:
    """For a window so small that a child's task and a file would cost more than its table."""
    return Prepared(stored, [_Unmade(stored, shard, shards, with_words) for shard in range(shards)], with_words)


def _write(file: MemoryFile, stored: bytes, shards: int, with_words: bool) -> list[Mapped[Loaded | Stubs]]:
    return [file.add(_made(part, with_words)) for part in _cut(_contents(stored), shards)]


def _contents(stored: bytes) -> Contents:
    return Contents.of(first_in_each_second(records_in(stored)))


def _made(part: Contents, with_words: bool) -> Loaded | Stubs:
    return Loaded.of(part) if with_words else Stubs.of_blob(part.blob, part.stamps)


def _cut(contents: Contents, shards: int) -> list[Contents]:
    if shards == 1:
        return [contents]
    shares = shares_of(contents, lambda name_hashes: draws_of(name_hashes) % shards)
    first, *rest = (shares.get(shard, Contents(b"", [], [], [])) for shard in range(shards))
    return [first._replace(heard=contents.heard), *rest]
