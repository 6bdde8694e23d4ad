"""Many records' facts at once, as columns."""

from collections.abc import Iterable
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.native import blobs
from shoal.records.facts import END, Family
from shoal.records.record import Message, encode, stable_hash


class FactColumns(NamedTuple):
    """An entry for each fact, in the order of the rows. A `value` is a stable hash, but `created` is its own."""

    row: NDArray[np.int32]
    family: NDArray[np.int32]
    value: NDArray[np.uint64]

    @classmethod
    def of(cls, blob: bytes) -> "FactColumns":
        """Its rows are the blob's records. It decodes none."""
        entries = np.frombuffer(blobs.facts(blob), [("row", "i4"), ("family", "i4"), ("value", "u8")])
        return cls(entries["row"], entries["family"], entries["value"])

    @classmethod
    def of_shown(cls, letters: bytes, sizes: NDArray[np.int64]) -> "FactColumns":
        """Its rows are the strings of a sealed object's dictionary of nicks."""
        if END.encode() not in letters:
            return cls.of(b"")
        spans = pairwise(np.cumulative_sum(sizes, include_initial=True).tolist())
        return cls.of(b"".join(encode(Message("", "", 0.0, "", "", letters[a:b].decode())) for a, b in spans))

    @classmethod
    def joined(cls, parts: Iterable["FactColumns"]) -> "FactColumns":
        return cls(*map(np.concatenate, zip(*parts, strict=True)))

    def take(self, which: NDArray[Any] | slice) -> "FactColumns":
        return FactColumns(self.row[which], self.family[which], self.value[which])

    def tags(self) -> tuple[NDArray[np.int32], NDArray[np.uint64]]:
        """The row and the hash of each."""
        return self.row[is_tag := self.family == Family.TAG], self.value[is_tag]

    def rows_with(self, tag: str) -> NDArray[np.intp]:
        rows, hashes = self.tags()
        return np.asarray(rows[hashes == np.uint64(stable_hash(tag))], np.intp)
