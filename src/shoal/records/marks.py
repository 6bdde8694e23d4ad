"""A relay's mark is 32 bits of its name's hash, by which saved messages say who reported them.

A message has the marks of all its relays (sightings.py). An old record may end in just one. Such copies were merged
as they would be without it, so that mark shows one relay that sent these very bytes, and never shows that no other did.
"""

from collections.abc import Iterable
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from shoal.native.sightings import plain
from shoal.records.record import MARKED_PREFIX, SIGHTED_PREFIX, stable_hash

MARK_BYTES = 5  # with its type, as in native/record.h
NO_RELAY = 2**32 - 1  # the greatest, since the least is kept when copies are put in order
_LEAST = 2**16  # so that every mark is encoded in as many bytes
_UNMARKED_FIRST = bytes([MARKED_PREFIX[0] - 1])


@lru_cache(4096)
def mark_for(relay: str | None) -> int:
    return _LEAST + stable_hash(relay) % (NO_RELAY - _LEAST) if relay else NO_RELAY


def marks_for(relays: Iterable[str | None]) -> bytes:
    """End to end, as native code reads them."""
    return np.fromiter(map(mark_for, relays), np.uint32).tobytes()


def mark_sizes(blob: bytes, starts: NDArray[np.int64]) -> NDArray[np.int64]:
    """Of the records that start at these places."""
    return np.where(np.frombuffer(blob, np.uint8)[starts] == MARKED_PREFIX[0], MARK_BYTES, 0)


def unmarked(record: bytes) -> bytes:
    """A record of any kind, as it was parsed. Compare records only in this form."""
    if record[0] == SIGHTED_PREFIX[0]:
        return plain(record)
    return _UNMARKED_FIRST + record[1:-MARK_BYTES] if record[0] == MARKED_PREFIX[0] else record
