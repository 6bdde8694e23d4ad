"""Counts by key, which can be added and taken away."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import Keys
from shoal.arrays.runs import blocks, cut
from shoal.native import merging

_CACHES_A_BLOCK = 12


class Counts(NamedTuple):
    """Distinct keys in order. Each has an int32 count, which may be negative but is never 0."""

    keys: Keys
    counts: Array

    @classmethod
    def empty(cls, room: int = 0) -> "Counts":
        """Any `room` is to be filled, and then `cut_to` what was needed."""
        return cls(np.empty(room, np.uint64), np.empty(room, np.int32))

    def cut_to(self, size: int) -> "Counts":
        for column in self:
            column.resize(size, refcheck=False)
        return self

    @classmethod
    def of(cls, keys: Keys) -> "Counts":
        """How often each key occurs. `keys` is overwritten."""
        keys.sort()
        return cls.of_sorted(keys)

    @classmethod
    def of_sorted(cls, keys: Keys) -> "Counts":
        counts = np.empty(len(keys), np.int32)
        found = merging.count(keys, counts)
        return cls(keys[:found].copy(), counts[:found].copy())

    @classmethod
    def sum(cls, parts: Sequence["Counts"]) -> "Counts":
        half = len(parts) // 2
        return cls.sum(parts[:half]).plus(cls.sum(parts[half:])) if half else parts[0]

    @classmethod
    def joined(cls, blocks: Sequence["Counts"]) -> "Counts":
        """Of blocks whose keys follow each other."""
        return cls(*map(np.concatenate, zip(*blocks, strict=True)))

    def plus(self, other: "Counts") -> "Counts":
        if not len(self.keys) or not len(other.keys):
            return self if len(self.keys) else other
        whole = Counts.empty(len(self.keys) + len(other.keys))
        return whole.cut_to(merging.plus(*self, *other, *whole))

    def minus(self, other: "Counts") -> "Counts":
        return self.plus(Counts(other.keys, -other.counts))

    def take(self, which: slice) -> "Counts":
        return Counts(self.keys[which], self.counts[which])

    @property
    def nbytes(self) -> int:
        return self.keys.nbytes + self.counts.nbytes


class RunningCounts:
    """Counts that take one change after another. They lie in small `blocks`, so that no change copies all at once.

    Keys that differ only in their `low_bits` are in one block.
    """

    def __init__(self, low_bits: int = 0) -> None:
        self.blocks, self.low_bits = [Counts.empty()], low_bits

    def add(self, change: Counts) -> None:
        parts, old, self.blocks = self.parted(change.keys), self.blocks[::-1], []
        for part in parts:
            whole = old.pop().plus(change.take(part))
            spans = blocks(whole.keys, self.low_bits, _CACHES_A_BLOCK)
            self.blocks += [whole.take(at) for at in spans if at.stop > at.start]
        self.blocks = self.blocks or [Counts.empty()]

    def parted(self, keys: Keys) -> list[slice]:
        """Sorted keys, cut into a part for each block."""
        return cut(keys, np.array([block.keys[0] for block in self.blocks[1:]], np.uint64), self.low_bits)

    @property
    def nbytes(self) -> int:
        return sum(block.nbytes for block in self.blocks)
