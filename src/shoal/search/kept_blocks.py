"""Keeps small blocks of the row index in memory. The newest windows each have one, and nearly every search reads all.

From its file, a block costs a search dozens of system calls, and after each the thread waits for the event loop.
"""

from collections.abc import Sequence
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from shoal.identity.copies import Rows
from shoal.reading.kept import KeptInMemory
from shoal.reading.objects import WantedKeys
from shoal.runtime.memory import memory_limit
from shoal.search.index import KEY_BITS, IndexBlock, Layout, ReadSections
from shoal.search.indexing import Block
from shoal.windows.segments.terms import Numbers

MOST_BYTES, MOST_BLOCKS = min(memory_limit() // 128, 64 << 20), 512
MOST_ROWS = 1 << 17  # of a block that is kept
ROW_BYTES, BUCKET_BYTES = 48, 6_000  # the first with a row's share of the dictionaries


class _WholeBlock(IndexBlock):
    """It reads its file when it is first used. A child is given a block that reads the file as usual."""

    def __reduce__(self) -> tuple[type[IndexBlock], tuple[Layout, ReadSections]]:
        return IndexBlock, self.source

    @cached_property
    def _whole(self) -> tuple[dict[int, bytes], NDArray[np.void], Numbers]:
        """Its rows and their keys, after its other sections but for those of frequent terms."""
        layout, numbers = self._layout, range(self._layout.first_bucket + self._layout.buckets)
        sections = dict(zip(numbers, self._read_sections(numbers), strict=True))
        rows = np.frombuffer(b"".join(map(sections.pop, layout.pages)), layout.row)
        return sections, rows, rows["key"] & KEY_BITS

    def _read(self, numbers: Sequence[int]) -> list[bytes]:
        sections = self._whole[0]
        return [sections[number] if number in sections else self._read_sections([number])[0] for number in numbers]

    def _rows_at(self, wanted: Rows) -> NDArray[np.void]:
        return self._whole[1].take(wanted)

    def rows_under(self, wanted: WantedKeys) -> NDArray[np.void]:
        _, rows, keys = self._whole
        return rows.compress(wanted.has(keys)) if wanted.has_any_in_order(keys) else rows[:0]


class KeptBlocks:
    def __init__(self) -> None:
        self._kept = KeptInMemory[IndexBlock](MOST_BYTES, MOST_BLOCKS)

    def readers(self, blocks: Sequence[Block]) -> list[IndexBlock]:
        """The blocks are in order, and the newest are the first to be kept."""
        return [self._reader(each) for each in reversed(blocks)][::-1]

    def _reader(self, block: Block) -> IndexBlock:
        if found := self._kept.get(block.name):
            return found[0]
        layout, reader = block.header.layout, block.reader()
        nbytes = ROW_BYTES * layout.rows + BUCKET_BYTES * layout.buckets
        if layout.rows <= MOST_ROWS and self._kept.has_room(nbytes):
            self._kept.keep(block.name, reader := _WholeBlock(*reader.source), nbytes)
        return reader
