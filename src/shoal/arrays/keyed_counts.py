"""Counts by key, which can be added up."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import Keys
from shoal.native import merging


class Counts(NamedTuple):
    """Distinct keys in order. Each has an int32 count, which is never 0."""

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

    def plus(self, other: "Counts") -> "Counts":
        if not len(self.keys) or not len(other.keys):
            return self if len(self.keys) else other
        whole = Counts.empty(len(self.keys) + len(other.keys))
        return whole.cut_to(merging.plus(*self, *other, *whole))

    def take(self, which: slice) -> "Counts":
        return Counts(self.keys[which], self.counts[which])
