"""Finds the messages that relays may have reported under two names of one person. No I/O.

Those names may be in two lanes, and each would count the message. So the lanes say which names they have each match's
key under, and the few keys that are under two names are then counted in one place.

In a search for a room or a person, such a copy is itself a match. In any other it may not be, as when it
was cut. Then every lane looks up every lane's keys.
"""

from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from shoal.arrays.runs import distinct, runs
from shoal.reading.objects import Hits
from shoal.reading.scan import KeysAt
from shoal.records.record import mixed
from shoal.search.counting import RangeNames
from shoal.windows.segments.terms import SPARE_BITS, Numbers

_ALIASED = np.uint64(1)


class Suspects(msgspec.Struct, array_like=True):
    """The `keys` of some matches that may have such a copy. It has each lane's `named` keys, if copies match too."""

    keys: list[KeysAt] = []
    named: dict[int, bytes] = {}

    @classmethod
    def merged(cls, parts: Sequence["Suspects"]) -> "Suspects":
        named = {lane: keys for part in parts for lane, keys in part.named.items()}
        return cls(KeysAt.merged(each for part in parts for each in part.keys), named)

    def share(self, number: int, shares: int) -> "Suspects":
        def of(named: bytes) -> bytes:
            return np.frombuffer(named, np.uint64).compress(keys_among(named) % np.uint64(shares) == number).tobytes()

        return Suspects([e.share(number, shares) for e in self.keys], {lane: of(e) for lane, e in self.named.items()})


def named_keys(hits: Hits, aliases: RangeNames | None) -> Numbers:
    """In order, each key once for each of its names. The last bit says whether that name may be somebody else's.

    Without `aliases` any may, as when the lanes have grown and one name is in two.
    """
    keys, names = hits
    named = keys << SPARE_BITS | names >> np.uint64(64) - SPARE_BITS & ~_ALIASED
    named[np.isin(names, aliases.aliased_among(names)) if aliases and len(names) else slice(None)] |= _ALIASED
    if len(once := distinct(named)) == len(named):
        return once
    return np.sort(named[np.unique(mixed(keys) + names, return_index=True)[1]])  # two names may have the same few bits


def keys_among(named: bytes) -> Numbers:
    return np.frombuffer(named, np.uint64) >> SPARE_BITS


def shared_among(lanes: Iterable[bytes], unsure: Numbers) -> Numbers:
    """The keys that have several names, of which one is aliased, or are `unsure`. Each is there once for each name."""
    named = np.sort(np.frombuffer(b"".join(lanes), np.uint64))
    starts, lengths = runs(keys := named >> SPARE_BITS)
    if not len(named):
        return keys
    is_shared = (lengths > 1) & (np.bitwise_or.reduceat(named, starts) & _ALIASED > 0)
    return keys[np.repeat(is_shared | np.isin(keys[starts], unsure), lengths)]
