"""How many rows were equal to each one, so that a repeat gets an id of its own."""

import xxhash

REPEATS_WITHIN = 500_000  # rows; equal rows have equal times, so in an export they lie close together


class Repeats:
    def __init__(self) -> None:
        self._counts, self._earlier = dict[int, int](), dict[int, int]()

    def count(self, digest: int, witness: str, ts: float) -> int:
        """The row's number among its equals, from 1. Each witness, such as a relay, has its own copy of them all."""
        return self._count(xxhash.xxh3_64_intdigest(witness.encode(), digest), witness, ts)

    def _count(self, key: int, witness: str, ts: float) -> int:
        if len(self._counts) >= REPEATS_WITHIN:
            self._earlier, self._counts = self._counts, {}
        self._counts[key] = (self._counts.get(key) or self._earlier.get(key, 0)) + 1
        return self._counts[key]
