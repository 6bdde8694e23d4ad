"""A table's parts kept on disk. Its saved records are half of it, and few are read again, so those are compressed."""

import tempfile
from dataclasses import dataclass
from functools import lru_cache
from itertools import accumulate
from pathlib import Path
from typing import cast

import numpy as np
import zstandard

from shoal.arrays import Array
from shoal.records.table import RecordStore

BLOCK_BYTES = 1 << 14  # read back in about 20 microseconds


def mapped(column: Array, folder: Path) -> Array:
    """In a file, so that the system can drop it from memory."""
    with tempfile.TemporaryFile(dir=folder) as file:
        file.write(np.ascontiguousarray(column).data)
        file.flush()
        return np.asarray(np.memmap(file, column.dtype, "r")) if len(column) else column


def shelved(stores: list[RecordStore], path: Path) -> list[RecordStore]:
    """The same stores, whose data can then only be measured and sliced."""
    compress, kept = zstandard.ZstdCompressor(level=1).compress, []
    with path.open("ab") as file:
        for data, starts, digests in stores:
            blocks = [compress(data[first : first + BLOCK_BYTES]) for first in range(0, len(data), BLOCK_BYTES)]
            shelf = _Shelf(path, list(accumulate(map(len, blocks), initial=file.tell())), len(data))
            file.writelines(blocks)
            kept.append(RecordStore(cast(bytes, shelf), starts, digests))
    return kept


@dataclass(frozen=True)
class _Shelf:
    path: Path
    block_starts: list[int]
    size: int

    def __len__(self) -> int:
        return self.size

    def __getitem__(self, span: slice) -> bytes:
        first, start = divmod(span.start, BLOCK_BYTES)
        numbers = range(first, -(-span.stop // BLOCK_BYTES))
        blocks = b"".join([_block(self.path, *self.block_starts[number : number + 2]) for number in numbers])
        return blocks[start : start + span.stop - span.start]


@lru_cache(maxsize=16)
def _block(path: Path, start: int, end: int) -> bytes:
    with path.open("rb", buffering=0) as file:
        file.seek(start)
        return zstandard.decompress(file.read(end - start))
