"""How many rows were equal to each one, so that a repeat gets an id of its own."""

from array import array

import xxhash

REPEATS_WITHIN = 500_000  # rows; equal rows have equal times, so in an export they lie close together


class Repeats:
    def __init__(self) -> None:
        self._counts: dict[int, int] = {}
        self._earlier: dict[int, int] = {}
        self._changes: array[int] | None = None

    @classmethod
    def going_on_from(cls, changes: bytes) -> "Repeats":
        """For a reader that is restarted. It is given what `changes` gave, joined, and must go on calling that."""
        repeats, pairs = cls(), array("Q", changes)
        repeats._changes = array("Q")
        for key, count in zip(pairs[::2], pairs[1::2], strict=True):
            if count:
                repeats._earlier[key] = count
            else:
                repeats._earlier.clear()
        return repeats

    def count(self, digest: int, witness: str) -> int:
        """The row's number among its equals, from 1. Each witness, such as a relay, has its own copy of them all."""
        key = xxhash.xxh3_64_intdigest(witness.encode(), digest)
        if len(self._counts) >= REPEATS_WITHIN:
            self._earlier, self._counts = self._counts, {}
        self._counts[key] = count = (self._counts.get(key) or self._earlier.get(key, 0)) + 1
        if self._changes is not None:
            self._changes.extend((key, count))
        return count

    def start_again(self) -> None:
        """Before rows that may have been counted already. Among the changes, a count of 0 stands for this."""
        self._counts, self._earlier = {}, {}
        if self._changes is not None:
            self._changes.extend((0, 0))

    def changes(self) -> bytes:
        """Since it was last called."""
        changes, self._changes = self._changes, array("Q")
        return changes.tobytes() if changes else b""
