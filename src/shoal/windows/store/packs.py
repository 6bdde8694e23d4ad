"""A pack: many objects of folded windows in one file. Each node makes its own, and the ledger knows nothing of them.

It begins with a table of its members, and then has their bytes, unchanged. Those that expire first come last, so
expiry only cuts the file short, which even a full disk allows. A row whose bytes have been cut off counts for nothing.
The pack is named by its table's digest. The table is a skippable frame of zstd, so `zstd -d` reads the whole file.
"""

import bisect
import io
import os
import struct
from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import IO

import numpy as np
from numpy.typing import NDArray

from shoal.windows.seal.contents import digest_of
from shoal.windows.store.interface import Copy, FileListing, PackMember

PACK = "pack"
PACKED_KINDS = "messages", "late", "aliases"

Keys = NDArray[np.uint64]

_SKIPPABLE_FRAME, _FORMAT = 0x184D2A50, 1
_HEAD = struct.Struct("<IIB")  # the frame's mark, the bytes that follow those two numbers, and the format
_ROW = struct.Struct("<16sQQQB")  # digest, first byte, end, slot, and kind


def packed(objects: Sequence[tuple[Copy, bytes]]) -> tuple[Copy, bytes]:
    """A pack of these objects of one lane, in this order. Its serial is their earliest slot."""
    edges = list(accumulate((len(blob) for _, blob in objects), initial=_HEAD.size + _ROW.size * len(objects)))
    rows = (
        _ROW.pack(bytes.fromhex(copy.digest), start, start + len(blob), copy.serial, PACKED_KINDS.index(copy.kind))
        for (copy, blob), start in zip(objects, edges, strict=False)
    )
    table = b"".join((_HEAD.pack(_SKIPPABLE_FRAME, edges[0] - 8, _FORMAT), *rows))
    name = Copy(PACK, objects[0][0].lane, min(copy.serial for copy, _ in objects), digest_of(table))
    return name, b"".join((table, *(blob for _, blob in objects)))


def rescued(pack: Copy, blob: bytes) -> list[tuple[Copy, bytes]]:
    """The objects that match their digests, even if the table is damaged. Each row is a check on itself."""
    found, at, table_end, whole = list[tuple[Copy, bytes]](), _HEAD.size, len(blob), memoryview(blob)
    while at + _ROW.size <= table_end:
        digest, start, stop, slot, kind = _ROW.unpack_from(blob, at)
        is_likely = at < start < stop <= len(blob) and slot >= pack.serial and kind < len(PACKED_KINDS)
        if is_likely and digest_of(whole[start:stop]) == digest.hex():
            found.append((Copy(PACKED_KINDS[kind], pack.lane, slot, digest.hex()), blob[start:stop]))
            table_end = min(table_end, start)
        at += _ROW.size
    return found


class PackTable:
    """The members that a pack's file still has. It has none if its table is damaged."""

    def __init__(self, pack: Copy, file: IO[bytes]) -> None:
        size, _ = file.seek(0, os.SEEK_END), file.seek(0)
        table = file.read(_HEAD.size)
        if len(table) == _HEAD.size:
            table += file.read(max(min(_HEAD.unpack(table)[1] - 1, size), 0))
        rows = table[_HEAD.size :] if digest_of(table) == pack.digest else b""
        count = bisect.bisect_right(range(0, len(rows), _ROW.size), size, key=lambda at: _ROW.unpack_from(rows, at)[2])
        self._lane, self._rows = pack.lane, rows[: count * _ROW.size]

    @classmethod
    def in_blob(cls, pack: Copy, blob: bytes) -> "PackTable":
        return cls(pack, io.BytesIO(blob))

    def members(self) -> list[PackMember]:
        return [
            PackMember(Copy(PACKED_KINDS[kind], self._lane, slot, digest.hex()), start, stop)
            for digest, start, stop, slot, kind in _ROW.iter_unpack(self._rows)
        ]

    def read(self, file: IO[bytes], digest: str) -> bytes:
        """A member's bytes."""
        if (at := self._rows.find(bytes.fromhex(digest))) < 0:
            raise OSError("a pack has lost one of its objects")
        _, start, stop, *_ = _ROW.unpack_from(self._rows, at)
        file.seek(start)
        return file.read(stop - start)

    def keys(self) -> Keys:
        """The first 64 bits of each digest."""
        return np.ndarray(len(self._rows) // _ROW.size, "<u8", self._rows, strides=_ROW.size).astype(np.uint64)


class PackIndex:
    """Which packs have an object. It takes 12 bytes for each, so a month of windows costs a node about 2 MB."""

    def __init__(self) -> None:
        self._keys, self._numbers = np.empty(0, np.uint64), np.empty(0, np.uint32)  # in order of key
        self._packs, self._last_number = dict[int, Copy](), 0
        self._noted = dict[Copy, tuple[int, int]]()  # each pack's number, and how many members it has

    def count(self, pack: Copy) -> int | None:
        """Of its members. None if its table has not been read."""
        return self._noted[pack][1] if pack in self._noted else None

    def add(self, keys: dict[Copy, Keys]) -> None:
        """Takes `PackTable.keys` for each pack, in place of what it had of them."""
        if not keys:
            return
        for pack, its_keys in keys.items():
            self.discard(pack)
            self._last_number += 1
            self._packs[self._last_number], self._noted[pack] = pack, (self._last_number, len(its_keys))
        new = np.concatenate(list(keys.values()))
        numbers = np.concatenate([np.full(len(some), self._noted[pack][0], np.uint32) for pack, some in keys.items()])
        places = np.searchsorted(self._keys, new[order := np.argsort(new)])
        self._keys = np.insert(self._keys, places, new[order])
        self._numbers = np.insert(self._numbers, places, numbers[order])

    def discard(self, pack: Copy) -> None:
        if noted := self._noted.pop(pack, None):
            del self._packs[noted[0]]
            others = self._numbers != noted[0]
            self._keys, self._numbers = self._keys[others], self._numbers[others]

    def file_with(self, digest: str, files: FileListing) -> Copy | None:
        """The object's own file, or a pack that has it. It is a readable one if there is any."""
        own = [files[digest]] if digest in files else []
        if own and digest not in files.unreadable:
            return own[0]
        return min((*own, *self._packs_with(digest)), key=lambda file: file.digest in files.unreadable, default=None)

    def _packs_with(self, digest: str) -> Iterator[Copy]:
        if len(digest) == 32 and self._packs:
            keys, key = self._keys.data, int.from_bytes(bytes.fromhex(digest[:16]), "little")
            place = bisect.bisect_left(keys, key)
            while place < len(keys) and keys[place] == key:
                yield self._packs[self._numbers.item(place)]
                place += 1
